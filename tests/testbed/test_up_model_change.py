from pathlib import Path

import pytest

from layerpool.models.reference import generate_reference
from layerpool.testbed.options import PoolOptions
from layerpool.testbed.up import create_up_spec
from tests.coordinator.command_pool import CommandPool
from tests.coordinator.test_model_change import create_model
from tests.testbed.test_commands import REQUEST, generate_tokens, run_up

pytestmark = pytest.mark.multiprocess


async def test_up_serves_the_model_that_its_pool_was_changed_to(tmp_path):
    commands, state_directory = CommandPool(tmp_path), tmp_path / "state"
    model_path = create_model(commands, "second", 4)
    with run_up(state_directory):
        commands.run_command("change-model", model_path, "--cluster", state_directory)
    spec = create_up_spec(None, str(model_path), 2, PoolOptions(), state_directory)
    assert spec.model_path == model_path
    with run_up(state_directory) as cluster:
        assert (cluster["model"], Path(cluster["model_path"])) == ("second", model_path)
        url = cluster["coordinators"]["coordinator-0"]["url"]
        token_ids = await generate_tokens(url, cluster["api_key"], "second")
    assert [token_ids] == generate_reference(model_path, [REQUEST])
