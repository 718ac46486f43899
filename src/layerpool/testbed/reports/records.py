"""The files of a run directory."""

from __future__ import annotations

import codecs
from collections.abc import Iterable
from pathlib import Path
from typing import Literal, TypeVar

import msgspec

from layerpool.errors import LayerpoolError

T = TypeVar("T")
Outcome = Literal["completed", "cancelled", "refused", "error", "lost"]
UNDO_PREFIX = "undo_"
REMOVING_ACTIONS = ("kill", "pause", "partition", "drain", "reclaim")  # the speed factor is 0


class StreamRecord(msgspec.Struct, kw_only=True):
    """A line of streams.jsonl."""

    prompt: list[int]
    seed: int
    max_tokens: int
    temperature: float
    ignore_eos: bool
    sent_s: float
    end_s: float
    token_ids: list[int]
    token_indexes: list[int]
    token_times_s: list[float]
    slow_reader: bool
    outcome: Outcome
    kind: str = "regular"  # or calibration, initial, burst
    key_index: int = 0
    request_id: str | None = None
    resume_count: int = 0
    message: str | None = None

    @property
    def is_malformed(self) -> bool:
        """Whether a token is skipped, repeated or missing."""
        token_count = len(self.token_ids)
        return self.token_indexes != list(range(token_count)) or (
            self.outcome == "completed" and self.ignore_eos and token_count != self.max_tokens
        )

    def create_reference_request(self) -> dict[str, object]:
        """Return the fields that `verify_streams` takes."""
        names = ("prompt", "seed", "max_tokens", "temperature", "ignore_eos", "token_ids")
        return {name: getattr(self, name) for name in names}


class EventRecord(msgspec.Struct, kw_only=True):
    """A line of events.jsonl. A file to merge needs only `unix_time_s`, `action` and `hosts`."""

    time_s: float = 0.0
    action: str
    hosts: list[str]
    speed_factors: dict[str, float] = {}
    unix_time_s: float
    event_index: int | None = None  # in the scenario
    factor: float | None = None  # of the hosts' speed; None: 0 if the action removes them


class CutoverRecord(msgspec.Struct, kw_only=True):
    time_s: float
    epoch: int
    reason: str
    moved_layer_count: int
    pipeline_id: int
    is_revocation: bool


class PipelineSample(msgspec.Struct, kw_only=True):
    pipeline_id: int
    epoch: int
    leader: str
    state: str
    running_count: int
    waiting_count: int
    cache_token_count: int
    predicted_gap_s: float
    pending_layer_count: int
    preemption_count: int
    stages: list[tuple[str, int, int]]
    prompt_stages: list[tuple[str, int, int]] = []


class NodeSample(msgspec.Struct, kw_only=True, omit_defaults=True):
    state: str
    speed: float | None
    memory_mb: int
    link_mb_per_s: float
    standby_layers: list[int] = []
    transfers: list[tuple[int, str, str, float]] = []  # layer, kind, source, completed fraction
    is_degraded: bool = False


class StatusSample(msgspec.Struct, kw_only=True):
    """A line of status.jsonl."""

    time_s: float
    pipelines: list[PipelineSample]
    nodes: dict[str, NodeSample]
    statistics: dict[str, dict[str, float]] = {}  # by node; in every tenth line


def write_lines(path: Path, records: Iterable[msgspec.Struct]) -> None:
    with path.open("wb") as file:
        file.writelines(msgspec.json.encode(record) + b"\n" for record in records)


def read_lines(path: Path, record_type: type[T]) -> list[T]:
    try:
        content = path.read_bytes().removeprefix(codecs.BOM_UTF8)
        return msgspec.json.Decoder(record_type).decode_lines(content)
    except (OSError, UnicodeDecodeError, msgspec.DecodeError) as error:
        raise LayerpoolError(f"cannot read {path}: {error}") from error


def merge_events(
    records: Iterable[EventRecord], scenario_nodes: set[str], start_unix_time_s: float
) -> list[EventRecord]:
    """Order the records, join those of one event, and fill in `time_s` and `speed_factors`."""
    merged: dict[object, EventRecord] = {}
    for record in sorted(records, key=lambda record: record.unix_time_s):
        is_external = record.event_index is None
        key = (record.action, record.unix_time_s if is_external else record.event_index)
        first = merged.setdefault(key, msgspec.structs.replace(record))
        first.hosts = list(dict.fromkeys([*first.hosts, *record.hosts]))

    active: list[tuple[tuple[str, int | None, str], float]] = []
    for record in merged.values():
        action = record.action.removeprefix(UNDO_PREFIX)
        factor = record.factor
        if factor is None and action in (*REMOVING_ACTIONS, "start"):
            factor = float(action == "start")
        for host in record.hosts:
            fault = (action, record.event_index, host)
            if action != record.action:
                active = [entry for entry in active if entry[0] != fault]
            elif (
                factor is not None and host in scenario_nodes and (factor < 1 or action == "start")
            ):
                active.append((fault, factor))
        record.time_s = round(record.unix_time_s - start_unix_time_s, 3)
        record.speed_factors = {}
        for (_, _, host), value in active:
            record.speed_factors[host] = min(value, record.speed_factors.get(host, 1.0))
    return list(merged.values())
