import shutil
import subprocess
import sys
import time

from tests.batches.real_pool import (
    check_results,
    create_random_lines,
    create_sdk,
    read_usage,
    submit_lines,
    wait_for_end,
)


def test_a_batch_continues_from_a_backup(start_pool, tiny_model_path, tmp_path):
    pool, lines = start_pool(1), create_random_lines(150, seed=1)
    sdk, directory = create_sdk(pool), pool.get_data_directory("coordinator-0")
    batch = submit_lines(sdk, lines)
    while read_usage(pool)[2] == 0:
        time.sleep(0.02)
    pool.pause_host("desk-0")
    command, options = [sys.executable, "-m", "layerpool"], ["--data-directory", directory]
    subprocess.run([*command, "backup", tmp_path / "backup", *options], check=True)
    assert sdk.batches.retrieve(batch.id).status == "in_progress"
    pool.kill_host("coordinator-0")
    shutil.rmtree(directory)
    subprocess.run([*command, "restore", tmp_path / "backup", "--replace", *options], check=True)
    pool.resume_host("desk-0")
    pool.start_host("coordinator-0")
    pool.wait_until_ready()

    check_results(sdk, wait_for_end(sdk, batch), lines, tiny_model_path)
    assert sdk.files.content(batch.input_file_id).content.count(b"\n") == len(lines)
    bodies = [line["body"] for line in lines]
    counts = sum(len(x["prompt"]) for x in bodies), sum(x["max_tokens"] for x in bodies)
    assert read_usage(pool) == (len(lines), *counts)
