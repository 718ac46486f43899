"""Recording, merging, replication and eviction, on databases in memory."""

import random

import pytest

from layerpool.history import tables
from layerpool.history.query import MAX_LISTED_EVENT_COUNT, MAX_POINT_COUNT
from layerpool.history.recorder import Fact
from layerpool.history.tables import HISTORY_DURATION_S, evict_rows
from tests.history.recordings import START_S, Recording

NO_WORKERS = [Fact("not_serving", "no_workers", "No worker has joined.")]
YEAR_S = 365 * 86400


@pytest.mark.parametrize("duration_s", [300, 3600, 6 * 3600, 86400, HISTORY_DURATION_S])
def test_every_range_has_the_totals_and_peaks_of_all_coordinators(duration_s):
    first, second = Recording("a", start_s=START_S - YEAR_S), Recording("b")
    first.record_seconds(1)  # so that no range is shortened
    first.restart_after(YEAR_S - 1)
    first.record_seconds(120, token_count=10, gap_count=10, gap_sum_s=1, max_running_count=7)
    second.record_seconds(119, token_count=30, gap_count=30, gap_sum_s=9, max_running_count=7)
    second.record_seconds(1, token_count=30, gap_count=30, gap_sum_s=9, max_gap_s=4)
    first.pull_all(second)
    points = first.read_range(duration_s).points
    assert 0 < len(points) <= MAX_POINT_COUNT
    assert sum(point.token_count for point in points) == 4800
    assert {(x.tokens_per_s, x.mean_gap_s, x.max_running_count) for x in points} == {(40, 0.25, 7)}
    assert points[-1].max_gap_s == 4


def test_request_that_still_waits_counts_as_the_longest_first_token():
    recording = Recording()
    recording.record_seconds(1, max_wait_s=23)
    [point] = recording.read_range(60).points
    assert (point.max_first_token_s, point.mean_first_token_s) == (23, None)


def test_outages_of_a_lone_coordinator():
    recording = Recording("a")
    recording.record_seconds(2, NO_WORKERS)
    recording.record_seconds(8)
    recording.restart_after(30)
    recording.record_seconds(1, NO_WORKERS)
    recording.record_seconds(9)
    recording.skip_seconds(10)
    recording.record_seconds(10)
    recording.record_seconds(5, NO_WORKERS)
    assert sorted(recording.list_events(300)) == [
        ("coordinator_down", "a", 10, 40),
        ("coordinator_down", "a", 50, 60),
        ("outage", "no_coordinator", 10, 41),
        ("outage", "no_coordinator", 50, 60),
        ("outage", "no_workers", 0, 2),
        ("outage", "no_workers", 70, 75),
    ]
    details = [x.detail for x in recording.read_range(300).events if x.subject == "a"]
    assert details == ["It was stopped, or it crashed.", "It was frozen or asleep."]


def test_pool_has_an_outage_only_while_no_coordinator_serves():
    first, second = Recording("a"), Recording("b")
    first.record_seconds(10)
    first.restart_after(10)
    first.record_seconds(10, NO_WORKERS)
    first.record_seconds(30)
    second.record_seconds(28)
    second.record_seconds(2, NO_WORKERS)
    second.record_seconds(10)
    first.pull_all(second)
    assert first.list_events(300) == [
        ("coordinator_down", "a", 10, 20),
        ("not_serving", "a", 20, 30),
        ("outage", "no_workers", 28, 30),
        ("coordinator_down", "b", 40, 60),
    ]


def test_condition_has_its_peak_and_ends_with_its_run():
    recording = Recording()
    for count in (5, 30, 12):
        recording.record_seconds(2, [Fact("key_waiting", "ana", value=count)])
    recording.record_seconds(4, [Fact("desktop_slow", "desk-1")])
    recording.restart_after(0)
    recording.record_seconds(100)
    assert recording.list_events(300) == [
        ("key_waiting", "ana", 0, 6),
        ("desktop_slow", "desk-1", 6, 10),
    ]
    assert recording.read_range(300).events[0].value == 30
    assert recording.list_events(60) == []


def test_range_lists_the_longest_events_and_counts_the_others():
    recording = Recording()
    long_facts = [Fact("desktop_down", f"long-{i}") for i in range(MAX_LISTED_EVENT_COUNT)]
    recording.record_seconds(2, [Fact("desktop_down", "short"), *long_facts])
    recording.record_seconds(2, long_facts)
    history = recording.read_range(60)
    assert {event.subject for event in history.events} == {fact.subject for fact in long_facts}
    assert history.event_counts == {"desktop_down": MAX_LISTED_EVENT_COUNT + 1}


@pytest.mark.parametrize("seed", range(5))
def test_copies_converge_in_any_order_of_pages(seed, monkeypatch):
    monkeypatch.setattr(tables, "MAX_REPLY_SAMPLE_COUNT", 7)
    generator, recordings = random.Random(seed), [Recording(name) for name in "abc"]
    for _ in range(200):
        for recording in recordings:
            conditions = [Fact("desktop_slow", str(generator.randrange(2)))]
            recording.record_seconds(1, conditions, token_count=1)
            if generator.random() < 0.03:
                recording.restart_after(0)
        destination, source = generator.sample(recordings, 2)
        destination.pull_page(source)
    first, second, third = recordings
    first.pull_all(second)
    third.pull_all(first)  # `second` reaches it only through `first`
    first.pull_all(third)
    for table in ("runs", "samples", "events"):
        rows = [sorted(x.connection.execute(f"SELECT * FROM {table}")) for x in (first, third)]
        assert rows[0] == rows[1]
    assert third.count_tokens(300) == third.count_tokens(86400) == 600


def test_coordinator_with_an_old_image_gets_its_own_records_back():
    first, second, image = Recording("a"), Recording("b"), Recording("a")
    first.record_seconds(20, token_count=1)
    first.connection.commit()
    first.connection.backup(image.connection)
    first.record_seconds(20, token_count=1)
    second.pull_all(first)
    image.skip_seconds(40)
    image.record_seconds(20, token_count=1)
    image.pull_all(second)
    assert (image.count_tokens(300), image.list_events(300)) == (60, [])


@pytest.mark.parametrize("offset_s", [YEAR_S, -YEAR_S, 3600, -20])
def test_clock_jump_erases_nothing_and_is_no_outage(offset_s):
    recording = Recording("a")
    recording.record_seconds(60, token_count=10)
    for change_s in (offset_s, -offset_s):
        recording.unix_time_s += change_s
        recording.record_seconds(30, token_count=10)
        evict_rows(recording.connection, recording.unix_time_s)
    history = recording.read_range(120)
    assert {point.tokens_per_s for point in history.points} == {10}
    assert {x.unix_time_s for x in history.points} >= set(range(START_S, START_S + 60))
    assert {event.kind for event in history.events} == {"clock_change"}


def test_space_is_bounded_and_the_retained_period_is_complete(monkeypatch):
    for resolution_s, retention_s in {1: 30, 10: 600, 60: 600, 600: 600}.items():
        monkeypatch.setitem(tables.RETENTIONS_S, resolution_s, retention_s)
    monkeypatch.setattr(tables, "MAX_EVENT_COUNT", 50)
    recording, row_counts = Recording(), []
    recording.unix_time_s += YEAR_S
    recording.record_seconds(100)
    recording.unix_time_s = START_S
    for _ in range(5):
        recording.record_seconds(
            600, [Fact("desktop_slow", "a")], [Fact("move", "")], token_count=1
        )
        recording.restart_after(0)
        evict_rows(recording.connection, recording.unix_time_s)
        queries = (f"SELECT COUNT(*) FROM {table}" for table in ("runs", "samples", "events"))
        row_counts.append([recording.connection.execute(x).fetchone()[0] for x in queries])
    assert row_counts[2] == row_counts[4]
    assert row_counts[4][1] == 30 + 60 + 10 + 1
    assert recording.count_tokens(600) == 600
