import asyncio
from unittest import mock

import pytest

from layerpool.coordinator.leadership import pipeline
from layerpool.settings import PoolSettings


@pytest.mark.parametrize("is_lease_valid", [True, False])
def test_a_leader_writes_only_with_a_valid_lease_even_if_its_revision_matches(is_lease_valid):
    store = mock.AsyncMock(**{"commit.return_value": 8})
    lease = mock.Mock(**{"is_valid.return_value": is_lease_valid})
    tasks = mock.Mock(start_task=lambda coroutine: coroutine.close())
    identity = mock.Mock(pipeline_id=0)
    with mock.patch.object(pipeline, "PipelineController"):
        pipeline_leader = pipeline.PipelineLeader(
            identity,
            mock.Mock(),
            PoolSettings(),
            store,
            {},
            lease,
            7,
            None,
            tasks,
            0.0,
            mock.Mock(),
            mock.MagicMock(),
        )
    assert asyncio.run(pipeline_leader._commit_as_leader("key", b"value")) is is_lease_valid
    assert store.commit.await_count == is_lease_valid
