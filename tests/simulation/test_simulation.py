"""The quick set. `python -m tests.simulation --seeds 10000 --jobs N` runs the full one."""

import os
import subprocess
import sys
from pathlib import Path

import pytest

from tests.simulation import planted_bugs
from tests.simulation.__main__ import create_pool, run_pool, run_seed

QUICK_SEED_COUNT = 30
REGRESSION_SEEDS = (271, 565, 1156, 1333, 2175, 4923, 6126, 9338, 27298, 46807, 47671, 92023)
REGRESSION_SEEDS += (201382, 202435, 350221)
MAX_DETECTION_SEED_COUNT = 200


@pytest.mark.parametrize("seed", [*range(QUICK_SEED_COUNT), *REGRESSION_SEEDS])
def test_invariants_hold(seed):
    pool = create_pool(seed)
    run_pool(pool)
    assert pool.counts["token"]


@pytest.mark.parametrize(
    ("plant_bug", "invariant"),
    [
        (planted_bugs.remove_epoch_check, "fencing"),
        (planted_bugs.run_rows_before_catch_up, "exactness"),
        (planted_bugs.retire_plans_before_catch_up, "make-before-break"),
        (planted_bugs.report_first_stage_at_fence, "make-before-break"),
        (planted_bugs.shift_resume_index, "exactness"),
        (planted_bugs.answer_before_durability, "durability"),
        (planted_bugs.keep_uncommitted_cache, "exactness"),
        (planted_bugs.trust_rows_in_flight, "exactness"),
        (planted_bugs.ignore_lease, "leadership"),
        (planted_bugs.ignore_gaps_between_writers, "replicas"),
        (planted_bugs.run_prompts_on_decode_route, "provenance"),
        (planted_bugs.serve_block_of_other_sequence, "exactness"),
        (planted_bugs.keep_finished_sequences, "leak"),
        (planted_bugs.keep_expired_blocks, "leak"),
        (planted_bugs.keep_blocks_of_revoked_keys, "revoked key"),
    ],
)
def test_planted_bug_is_detected(monkeypatch, plant_bug, invariant):
    plant_bug(monkeypatch)
    failures = (run_seed(seed)[1] or "" for seed in range(MAX_DETECTION_SEED_COUNT))
    assert any(failure.startswith(f"{invariant}:") for failure in failures)


@pytest.mark.multiprocess
def test_seed_reproduces_its_events_in_another_process():
    pool = create_pool(2)
    run_pool(pool)
    result = subprocess.run(
        [sys.executable, "-m", "tests.simulation", "--replay", "2"],
        cwd=Path(__file__).parents[2],
        env=os.environ | {"PYTHONHASHSEED": "12345"},
        capture_output=True,
        text=True,
        check=True,
    )
    assert result.stdout.splitlines() == pool.events
