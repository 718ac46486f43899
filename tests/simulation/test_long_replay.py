"""A replay at peak load, after the loss of 37% of the pool's speed."""

import pytest
from msgspec.structs import replace

from layerpool.settings import PoolSettings
from layerpool.simulation.hardware import ONE_MACHINE
from layerpool.simulation.run import start_run
from layerpool.testbed.load.warm_up import RunOptions
from layerpool.testbed.options import PoolOptions
from layerpool.testbed.scenario import Event, LengthDistribution, Node
from tests.simulation.test_slowdown_limits import LOAD, MODEL, create_scenario

pytestmark = pytest.mark.long_running

CRASH_S = 10
MAX_DELIVERY_S = 2  # of the tokens that were computed before the crash
STALL_TIMEOUT_S = PoolSettings().stall_timeout_s


class StreamStalledError(Exception):
    pass


def create_replay_scenario():
    """Reduce replay.toml to a third of its nodes; a layer and a token each stand for four."""
    speeds = (1.0, 0.85, 0.7, 0.6, 0.5, 0.4, 0.3, 0.25)
    scenario = create_scenario(
        tuple(Node(f"desk-{index}", 32, speed) for index, speed in enumerate(speeds)),
        replace(
            MODEL,
            cache_bytes_per_token=65536,
            activation_bytes=65536,
            max_context_tokens=8192,
            token_cost_ms=1.44,
            context_cost_ms=0.24,
        ),
        replace(
            LOAD,
            prompt_tokens=LengthDistribution(400, 0.9, 6000),
            output_tokens=LengthDistribution(550, 0.7, 2000),
            concurrency=27,
        ),
    )
    crash = Event(CRASH_S, "kill", ("desk-1", "desk-3", "desk-7"))
    return replace(scenario, duration_s=2 * STALL_TIMEOUT_S, events=(crash,))


@pytest.mark.xfail(strict=True, raises=StreamStalledError, reason="journal/bugs/slow-replay.md")
def test_every_stream_of_a_large_replay_resumes_before_the_stall_timeout():
    """Without standbys, the crash of three owners loses their layers' cache."""
    options = PoolOptions(standby_mode="off")
    with start_run(create_replay_scenario(), ONE_MACHINE, options, RunOptions()) as run:
        run.advance_to(CRASH_S + STALL_TIMEOUT_S)
        records = list(run.load.iterate_records(run.start_s))
    interrupted = [
        record
        for record in records
        if record.token_times_s
        and record.token_times_s[0] < CRASH_S < record.end_s - MAX_DELIVERY_S
    ]
    stalled = [r for r in interrupted if r.token_times_s[-1] < CRASH_S + MAX_DELIVERY_S]
    # The timeout counts from a stream's last token, so it can expire just before the run's end.
    timed_out = [r for r in stalled if "no token was generated" in (r.message or "")]
    for record in timed_out:
        assert record.end_s - record.token_times_s[-1] >= STALL_TIMEOUT_S - MAX_DELIVERY_S, record
    assert not [r.message for r in records if r.message and r not in timed_out]
    stalled_count = len(stalled)
    assert stalled_count < len(interrupted) / 2, "the replay is slower than the known issue"
    if stalled_count:
        raise StreamStalledError(f"{stalled_count} of {len(interrupted)} streams did not resume")
