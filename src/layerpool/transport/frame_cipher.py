"""Authenticated encryption of whole frames, in one direction of one connection. No I/O."""

from __future__ import annotations

import hashlib
import hmac
from collections.abc import Sequence

import numpy as np
from cryptography.exceptions import InvalidTag
from cryptography.hazmat.primitives.ciphers import Cipher
from cryptography.hazmat.primitives.ciphers.aead import AESGCM
from cryptography.hazmat.primitives.ciphers.algorithms import AES
from cryptography.hazmat.primitives.ciphers.modes import GCM

from layerpool.transport.frames import PREFIX, Buffer, ProtocolError

KEY_BYTES = 32
NONCE_BYTES = 12
TAG_BYTES = 16
PREFIX_TAG_BYTES = 8
MIN_STREAMED_BYTES = 2**17  # below it, joining a frame's parts is cheaper than an encryptor
KEY_UPDATE_BYTES = 2**36  # a fifth of the limit for one AES-GCM key in RFC 8446, section 5.5


class FrameCipher:
    """The nonce is the frame's index, so a lost, repeated or reordered frame fails its tag.

    A frame's prefix stays readable. It has a tag of its own, since a changed length would make the
    receiver wait for bytes that never come.
    """

    def __init__(self, key: bytes) -> None:
        self._frame_index = 0
        self._prefix_key = hmac.digest(key, b"layerpool prefix", "sha256")
        self._set_key(hmac.digest(key, b"layerpool body", "sha256"))

    def encrypt_frame(self, parts: Sequence[Buffer]) -> Buffer:
        """Return the prefix at the start of `parts[0]` and its tag, the ciphertext and its tag."""
        prefix, body_bytes = bytes(parts[0][: PREFIX.size]), sum(map(len, parts)) - PREFIX.size
        head = prefix + self._compute_prefix_tag(prefix)
        nonce = self._take_nonce(body_bytes)
        if body_bytes < MIN_STREAMED_BYTES:
            return head + self._algorithm.encrypt(nonce, b"".join(parts)[PREFIX.size :], prefix)
        encryptor = Cipher(AES(self._key), GCM(nonce)).encryptor()
        encryptor.authenticate_additional_data(prefix)
        frame, offset = np.empty(len(head) + body_bytes + TAG_BYTES, np.uint8).data, len(head)
        for part in (memoryview(parts[0])[PREFIX.size :], *parts[1:]):
            offset += encryptor.update_into(part, frame[offset:])
        encryptor.finalize()
        frame[: len(head)], frame[offset:] = head, encryptor.tag
        return frame

    def verify_prefix(self, prefix: bytes, tag: Buffer) -> None:
        """Raise `ProtocolError` unless `tag` authenticates the next frame's `prefix`."""
        if not hmac.compare_digest(self._compute_prefix_tag(prefix), tag):
            raise ProtocolError(f"prefix of frame {self._frame_index} has an invalid tag")

    def decrypt_frame(self, prefix: Buffer, ciphertext: Buffer, body: memoryview) -> None:
        nonce = self._take_nonce(len(body))
        try:
            self._algorithm.decrypt_into(nonce, ciphertext, prefix, body)
        except InvalidTag:
            raise ProtocolError(f"frame of {len(body)} bytes has an invalid tag") from None

    def _compute_prefix_tag(self, prefix: bytes) -> bytes:
        data = self._frame_index.to_bytes(NONCE_BYTES) + prefix
        return hashlib.blake2s(data, key=self._prefix_key, digest_size=PREFIX_TAG_BYTES).digest()

    def _take_nonce(self, size_bytes: int) -> bytes:
        if self._used_bytes >= KEY_UPDATE_BYTES:
            self._set_key(hmac.digest(self._key, b"layerpool key update", "sha256"))
        self._used_bytes += size_bytes + TAG_BYTES
        self._frame_index += 1
        return self._frame_index.to_bytes(NONCE_BYTES)

    def _set_key(self, key: bytes) -> None:
        self._key, self._algorithm = key, AESGCM(key)
        self._used_bytes = 0
