"""Join tokens: what a new node needs to find a pool, verify it and enroll."""

from __future__ import annotations

import base64
import zlib

import msgspec

from layerpool.errors import LayerpoolError
from layerpool.security.interface import Role
from layerpool.settings import Address

_PREFIXES: dict[Role, str] = {"worker": "lpw1-", "coordinator": "lpc1-"}


class JoinToken(msgspec.Struct, frozen=True):
    role: Role
    fingerprint: bytes  # of the certificate of the pool's authority
    token_id: str
    secret: bytes
    addresses: tuple[Address, ...]  # the coordinators' node ports

    @property
    def pool_id(self) -> str:
        return get_pool_id(self.fingerprint)

    def __repr__(self) -> str:
        return f"JoinToken({self.role}, {self.token_id})"


def get_pool_id(fingerprint: bytes) -> str:
    return fingerprint[:8].hex()


def format_join_token(token: JoinToken) -> str:
    """Return text that needs no quoting in a shell."""
    payload = msgspec.msgpack.encode(
        (token.fingerprint, token.token_id, token.secret, token.addresses)
    )
    encoded = base64.urlsafe_b64encode(payload + zlib.crc32(payload).to_bytes(4))
    return _PREFIXES[token.role] + encoded.decode().rstrip("=")


def parse_join_token(text: str) -> JoinToken:
    """Ignore whitespace, such as the line breaks that a terminal or a mail program adds."""
    text = "".join(text.lstrip("\ufeff").split())
    role = next((role for role, prefix in _PREFIXES.items() if text.startswith(prefix)), None)
    if role is None:
        raise LayerpoolError(f"a join token starts with {' or '.join(_PREFIXES.values())}")
    try:
        content = base64.urlsafe_b64decode(text.removeprefix(_PREFIXES[role]) + "==")
        payload, checksum = content[:-4], content[-4:]
        if zlib.crc32(payload).to_bytes(4) != checksum:
            raise ValueError("checksum mismatch")
        fields = msgspec.msgpack.decode(payload, type=tuple[bytes, str, bytes, tuple[Address, ...]])
    except (ValueError, msgspec.DecodeError) as error:
        raise LayerpoolError("the join token is truncated or mistyped; copy it again") from error
    return JoinToken(role, *fields)
