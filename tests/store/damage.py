"""Damages one stored value, as a flipped bit on the disk does."""

import asyncio
from unittest import mock

from layerpool.store import etcd_value
from layerpool.store.sqlite import SqliteStore


async def damage_value(store, key):
    assert await store.get(key), f"{key} is not stored"
    if isinstance(store, SqliteStore):
        statement = "UPDATE entries SET checksum = checksum + 1 WHERE key = ?"
        job = store._executor.submit(store._connection.execute, statement, (key.encode(),))
        await asyncio.wrap_future(job)
    else:
        with mock.patch.object(etcd_value, "_compute_checksum", lambda *_: bytes(4)):
            await store.commit({key: b"damaged"})
