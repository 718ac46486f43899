"""What a backup's revocations mean for certificates that were issued after it."""

import pytest

from layerpool.coordinator.administration.backup import write_backup
from layerpool.coordinator.commands import call_local_coordinator
from layerpool.coordinator.identity.access import CreateToken
from layerpool.security.enrollment import load_or_enroll
from tests.coordinator.test_store_procedures import local, replace_with_backup  # noqa: F401


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="journal/bugs/restore-refuses-reenrolled-worker.md"
)
async def test_worker_that_enrolled_again_after_the_backup_stays(local, tmp_path):  # noqa: F811
    async with local.open_node() as node:
        await node.policies.update_policy(node.store, lambda p: p.revoked_nodes.update(desk=2))
        await write_backup(local.directory, tmp_path / "pool.backup")
        token = await call_local_coordinator(local.directory, CreateToken("worker", ""), str)
        worker = await load_or_enroll(tmp_path / "desk", "desk", token)
    await replace_with_backup(local, tmp_path / "pool.backup")
    async with local.open_node() as node:
        is_revoked = node.policies.is_revoked(worker.identity)
    assert not is_revoked
