"""The quick set. `python -m tests.simulation --drafts --seeds 10000 --jobs N` runs the full one."""

from collections import Counter

import pytest

from layerpool.leader.requests import RequestTable
from layerpool.protocol.messages import AcceptedDraft
from layerpool.worker import jobs
from layerpool.worker.cache.drafts import DraftTable
from tests.simulation.__main__ import create_pool, run_pool, run_seed
from tests.simulation.planted_bugs import replace_source

SEED_COUNT, GROUP_SIZE = 6, 3
MAX_DETECTION_SEED_COUNT = 100


@pytest.mark.parametrize("first_seed", range(0, SEED_COUNT, GROUP_SIZE))
@pytest.mark.parametrize("has_limits", [False, True])
def test_invariants_hold_with_drafts(first_seed, has_limits):
    counts = Counter()
    for seed in range(first_seed, first_seed + GROUP_SIZE):
        pool = create_pool(seed, has_limits)
        run_pool(pool, has_drafts=True)
        counts += pool.counts
    assert counts["accepted_token"] and counts["rejected_token"] and counts["kept_draft_entry"]


def count_all_draft_entries(monkeypatch):
    def get_ends(job):
        return job.layout.start_positions + job.layout.token_counts - job.prefix_lengths

    monkeypatch.setattr(jobs.Job, "known_ends", property(get_ends))


def accept_one_more_entry(monkeypatch):
    accept_drafts = DraftTable.accept_drafts

    def accept_longer_drafts(table, drafts):
        accept_drafts(
            table, [AcceptedDraft(d.sequence_id, d.start, d.token_count + 1) for d in drafts]
        )

    monkeypatch.setattr(DraftTable, "accept_drafts", accept_longer_drafts)


def sample_drafts_with_first_parameters(monkeypatch):
    replace_source(monkeypatch, jobs, "_sample_tokens", "row.draft_sampling or ", "")


def draft_beyond_grant(monkeypatch):
    monkeypatch.setattr(RequestTable, "get_draft_limit", lambda table, request_id: 2**20)


@pytest.mark.parametrize(
    ("plant_bug", "has_limits", "invariants"),
    [
        (count_all_draft_entries, False, ("exactness", "replicas")),
        (accept_one_more_entry, False, ("exactness", "replicas")),
        (sample_drafts_with_first_parameters, False, ("exactness",)),
        (draft_beyond_grant, True, ("grant",)),
    ],
)
def test_planted_bug_is_detected(monkeypatch, plant_bug, has_limits, invariants):
    plant_bug(monkeypatch)
    seeds = range(MAX_DETECTION_SEED_COUNT)
    failures = (run_seed(seed, has_limits, has_drafts=True)[1] or "" for seed in seeds)
    assert any(failure.startswith(invariants) for failure in failures)
