"""Bits flip in the memory of real workers, written through /proc as a faulty module would."""

import re
import sys
from pathlib import Path

import pytest

from layerpool.models.reference import verify_streams
from layerpool.models.registry import create_backend
from layerpool.testbed.hosts.spec import WorkerSpec
from tests.desktop.pool_helpers import BackgroundLoad, get_node, list_owners
from tests.pool import test_checkpoint
from tests.pool.test_checkpoint import MEMORY_BYTES, OpenStreams, decode_tokens
from tests.pool.test_outages import run_admin_command

model, remove_weight_files = test_checkpoint.model, test_checkpoint.remove_weight_files
pytestmark = pytest.mark.skipif(sys.platform != "linux", reason="needs /proc/PID/mem")


def flip_bit(pool, name, layer, offset):
    """Return False if the worker has no mapping that starts with the weights of `layer`."""
    directory, prefix = Path(f"/proc/{pool.get_pid(name)}"), pool.model.read_weights(layer, 0, 64)
    ranges = re.findall(r"(?m)^(\w+)-(\w+) rw-p \S+ \S+ 0\s*$", (directory / "maps").read_text())
    with (directory / "mem").open("r+b", buffering=0) as memory:
        for start, end in ((int(start, 16), int(end, 16)) for start, end in ranges):
            for address in range(start, end if end - start < 2**30 else start, 4096):
                try:
                    memory.seek(address)
                    if memory.read(len(prefix)) != prefix:
                        continue
                except OSError:  # the worker has unmapped the range
                    break
                memory.seek(address + offset)
                memory.write(bytes([pool.model.read_weights(layer, offset, 1)[0] ^ 0x40]))
                return True
    return False


def inject_fault(pool, name, layer, offset, expected_count):
    pool.wait_until(lambda: flip_bit(pool, name, layer, offset), f"layer {layer} on {name}")
    pool.wait_until(
        lambda: get_node(pool.get_status(), name).memory_fault_count == expected_count,
        f"memory fault {expected_count} of {name}",
    )


def test_streams_stay_exact_and_a_second_fault_excludes_the_worker(start_pool):
    pool = start_pool(workers=1)
    with BackgroundLoad(pool.urls, pool.api_key, pool.model.path, prompt_length=400) as load:
        inject_fault(pool, "desk-0", 2, 5000, expected_count=1)
        load.wait_for_new_request()
    assert "Weights or cache changed in the memory of desk-0" in run_admin_command(pool, "status")
    inject_fault(pool, "desk-0", 5, 5000, expected_count=2)  # no kernel reads it in the idle pool
    pool.wait_until(lambda: not pool.get_status().is_admitting, "the exclusion")
    assert "desk-0 has faulty memory" in pool.get_status().outage.message


@pytest.mark.long_running
@pytest.mark.timeout(900)
def test_checkpoint_streams_stay_exact_through_faults_and_the_exclusion(start_pool, model):
    pool = start_pool([WorkerSpec(f"desk-{index}", MEMORY_BYTES) for index in range(2)], model.path)
    last_layer = model.manifest.layer_count - 1
    head_offset = create_backend(model.manifest, 1).list_row_ranges(last_layer)[-1].offset
    with OpenStreams(pool, 4) as streams:
        streams.wait_for_tokens()
        name = list_owners(pool.get_status())[-1]
        for fault_count, offset in enumerate([head_offset + 1, 100_001], start=1):
            inject_fault(pool, name, last_layer, offset, fault_count)
            streams.wait_for_tokens()
        assert get_node(pool.get_status(), name).state == "excluded"
        pool.wait_until(lambda: name not in list_owners(pool.get_status()), "a cutover")
        streams.wait_for_tokens()
    pool.stop()
    # Speculation can yield thousands of tokens, and a prefill verifies them in one pass.
    received = [
        request | {"max_tokens": len(token_ids), "token_ids": token_ids}
        for request, token_ids in zip(streams.requests, streams.token_ids, strict=True)
    ]
    assert verify_streams(model.path, received, process_count=4) == [None] * len(received)
    assert streams.texts == [decode_tokens(model, token_ids) for token_ids in streams.token_ids]
