"""Authenticated encryption of whole frames, in one direction of one connection. No I/O."""

from __future__ import annotations

import hmac

from cryptography.exceptions import InvalidTag
from cryptography.hazmat.primitives.ciphers.aead import AESGCM

from layerpool.transport.frames import Buffer, ProtocolError

KEY_BYTES = 32
NONCE_BYTES = 12
TAG_BYTES = 16
KEY_UPDATE_BYTES = 2**36  # a fifth of the limit for one AES-GCM key in RFC 8446, section 5.5


class FrameCipher:
    """The nonce is the frame's index, so a lost, repeated or reordered frame fails its tag.

    A frame's prefix stays readable, and is authenticated.
    """

    def __init__(self, key: bytes) -> None:
        self._set_key(key)

    def encrypt_frame(self, prefix: Buffer, body: Buffer) -> bytes:
        """Return the ciphertext of `body`, followed by the tag."""
        nonce = self._take_nonce(len(body))
        return self._algorithm.encrypt(nonce, body, prefix)

    def decrypt_frame(self, prefix: Buffer, ciphertext: Buffer, body: memoryview) -> None:
        nonce = self._take_nonce(len(body))
        try:
            self._algorithm.decrypt_into(nonce, ciphertext, prefix, body)
        except InvalidTag:
            raise ProtocolError(f"frame of {len(body)} bytes has an invalid tag") from None

    def _take_nonce(self, size_bytes: int) -> bytes:
        if self._used_bytes >= KEY_UPDATE_BYTES:
            self._set_key(hmac.digest(self._key, b"layerpool key update", "sha256"))
        self._used_bytes += size_bytes + TAG_BYTES
        self._frame_count += 1
        return self._frame_count.to_bytes(NONCE_BYTES)

    def _set_key(self, key: bytes) -> None:
        self._key, self._algorithm = key, AESGCM(key)
        self._frame_count = self._used_bytes = 0
