"""Work that no client's call accompanies also makes an earlier disk image outdated."""

import asyncio
import shutil

import msgspec
import openai
import pytest

from layerpool.coordinator.storage.store_history import SIGNATURE_BYTES, Generation, read_history
from layerpool.desktop.generation_file import GenerationFile
from layerpool.store.sqlite import SqliteStore
from tests.batches.client import create_lines
from tests.batches.real_pool import submit_lines, wait_for_end
from tests.coordinator.witnessed_pool import OUTDATED_TEXT, WitnessedPool


async def read_image_history(pool):
    directory = shutil.copytree(pool.directory / "image", pool.directory / "image-copy")
    async with SqliteStore(directory / "store.sqlite") as store:
        return (await read_history(store))[0]


def read_witnessed_generation(pool, name):
    content = GenerationFile(pool.directory / name).content
    return msgspec.json.decode(content[SIGNATURE_BYTES:], type=Generation)


@pytest.mark.multiprocess
def test_image_that_lacks_the_results_of_a_batch_is_outdated(tmp_path):
    with WitnessedPool(tmp_path) as pool:
        pool.create_pool("w0")
        pool.kill_nodes("w0")
        url = f"http://{pool.host}:{pool.get_port(0) + 4}/v1"
        sdk = openai.OpenAI(base_url=url, api_key=pool.access["api_key"])
        batch = submit_lines(sdk, create_lines(3))
        # These two store a generation that covers the batch's creation, without a delay.
        pool.create_key("later")
        pool.run_local_command(0, "confirm")
        pool.save_image()
        history = asyncio.run(read_image_history(pool))

        pool.start_witness("w0")
        assert wait_for_end(sdk, batch).request_counts.completed == 3
        pool.wait_until(lambda: not history.has_generation(read_witnessed_generation(pool, "w0")))
        pool.kill_nodes("c0", "w0")
        pool.swap_image()
        pool.start_coordinator(0, pool.model_path)
        pool.start_witness("w0")
        pool.check_refusal(OUTDATED_TEXT)
