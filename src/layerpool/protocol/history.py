"""The records of the pool's history, and the messages with which coordinators copy them."""

from __future__ import annotations

from typing import Literal

import msgspec

from layerpool.protocol.messages import Message, Record

StartReason = Literal["start", "freeze", "clock_change", "write_error"]
EventKind = Literal[
    "not_serving",  # through the recording coordinator; `subject` is a `DiagnosisCause`
    "pipeline_stopped",
    "desktop_slow",
    "desktop_busy",  # it yields to other programs
    "desktop_down",
    "desktop_excluded",
    "desktop_paused",  # for any `DrainReason`
    "rebalancing_off",
    "key_waiting",  # `value` is the peak count of the key's requests without a first token
    "move",  # `value` is the layer count
]


class Measures(msgspec.Struct, array_like=True, gc=False):
    """Two intervals merge by the maximum of each `max_` field, and by the sum of each other one."""

    duration_s: float = 0.0  # by the monotonic clock
    # The recording coordinator's own requests and pipelines.
    token_count: int = 0
    request_count: int = 0
    prompt_token_count: int = 0
    looked_up_token_count: int = 0  # in the prefix cache
    reused_token_count: int = 0
    refusal_count: int = 0
    error_count: int = 0
    move_count: int = 0
    # Its requests of interactive priority.
    first_token_count: int = 0
    first_token_sum_s: float = 0.0
    max_first_token_s: float = 0.0
    gap_count: int = 0
    gap_sum_s: float = 0.0
    max_gap_s: float = 0.0
    # The whole pool.
    max_running_count: int = 0
    max_waiting_count: int = 0
    max_wait_s: float = 0.0  # of an interactive request that has no token yet
    max_cache_ratio: float = 0.0
    max_slow_count: int = 0  # of desktops that are slow or busy
    max_down_count: int = 0

    def merge_measures(self, other: Measures) -> Measures:
        return Measures(
            *(
                (max if name.startswith("max_") else sum)(
                    (getattr(self, name), getattr(other, name))
                )
                for name in self.__struct_fields__
            )
        )


class Run(Record, frozen=True):
    """A period in which one coordinator recorded every second. Only that process changes its rows.

    Each change has a higher `sequence`, so a copy is complete up to the `sequence` of its run.
    """

    run_id: int
    sequence: int
    coordinator: str
    start_reason: StartReason
    start_s: int  # Unix time, as all others here
    end_s: int


class Sample(Record, frozen=True):
    sequence: int
    resolution_s: int
    start_s: int
    measures: Measures


class Event(Record, frozen=True):
    sequence: int
    event_id: int  # within its run
    kind: EventKind
    subject: str
    detail: str
    value: int
    start_s: float
    end_s: float  # infinite while it lasts; it then ends with its run


class RunChanges(Record, frozen=True):
    """The rows of `run` whose sequence is in `(after_sequence, run.sequence]`."""

    run: Run
    after_sequence: int
    samples: list[Sample]
    events: list[Event]


class HistoryRequest(Message, frozen=True):
    sequences: dict[int, int]  # that the sender has, by run id


class HistoryReply(Message, frozen=True):
    changes: list[RunChanges]
    has_more: bool
