"""The digest and the public id of an API key."""

import hashlib


def compute_key_digest(secret: str) -> str:
    # A key has 192 random bits, so a slow password hash would add nothing.
    return hashlib.sha256(secret.encode(errors="replace")).hexdigest()


def get_key_id(secret: str) -> str:
    return f"key-{compute_key_digest(secret)[:12]}"
