"""Checks that each sequence's fields, queues and cache agree with its state."""

from __future__ import annotations

from collections import defaultdict
from collections.abc import Iterable, Iterator

from layerpool.protocol.routes import Route
from layerpool.scheduler.microbatches import IssuedMicrobatch
from layerpool.scheduler.sequences import Sequence
from layerpool.scheduler.states import ReaderState, SequenceState, SequenceStateError
from layerpool.scheduler.table import SequenceTable

STATE_QUEUES = {
    SequenceState.WAITING: {"waiting", "unprepared"},
    SequenceState.DECODE_ROUTE: {"prefilling", "ready", "ready_batch", "unprepared"},
    SequenceState.PROMPT_ROUTE: {"prefilling", "handovers", "unprepared"},
    SequenceState.INTERRUPTED: {"handovers", "unprepared"},
}
"""The queues that may have a sequence in each state."""


def validate_table(table: SequenceTable, batches: Iterable[IssuedMicrobatch]) -> None:
    """Raise SequenceStateError at the first contradiction. `batches` are those in flight."""
    queues = table.queues
    queue_names: dict[Sequence, list[str]] = defaultdict(list)
    contents: dict[str, Iterable[Sequence]] = {
        "waiting": queues.waiting.get_sequences(),
        "unprepared": queues.unprepared,
        "prefilling": queues.prefilling,
        "ready": queues.ready,
        "ready_batch": queues.ready_batch,
        "handovers": queues.handovers.entries,
    }
    for name, sequences in contents.items():
        for sequence in sequences:
            queue_names[sequence].append(name)
    rows: dict[Sequence, list[tuple[Route, int]]] = defaultdict(list)
    for batch in batches:
        for row, sequence in zip(batch.rows, batch.sequences, strict=True):
            if table.admitted.get(row.sequence_id) is sequence:
                rows[sequence].append((batch.route, row.known_count))
    for sequence in [*table.sequences.values(), *table.admitted.values(), *queue_names]:
        names = queue_names[sequence]
        if violation := next(_find_violations(table, sequence, names, rows[sequence]), None):
            raise SequenceStateError(
                f"request {sequence.request_id!r} with state {sequence.state.value!r}, "
                f"reader {sequence.reader.value!r} and queues {names} {violation}"
            )


def _find_violations(
    table: SequenceTable, sequence: Sequence, queue_names: list[str], rows: list[tuple[Route, int]]
) -> Iterator[str]:
    """Yield each invariant that `sequence` violates.

    `rows` has the route and the token count of each of its rows in flight.
    """
    is_listed = table.sequences.get(sequence.request_id) is sequence
    if sequence.state is SequenceState.ENDED or not is_listed:
        yield "is still referenced after its end"
    sequence_id = sequence.sequence_id
    has_entries = (
        table.admitted.get(sequence_id) is sequence,
        sequence_id in table.prefixes.extents,
    )
    if {bool(sequence_id), *has_entries} != {sequence.is_admitted}:
        yield f"has sequence_id {sequence_id}, which is in (admitted, extents): {has_entries}"
    if (sequence.request is None) != (sequence.reader is ReaderState.UNCLAIMED):
        yield "must have a request exactly if it is claimed"
    committed_length, issued_length = sequence.committed_length, sequence.issued_length
    lengths = [sequence.prefix_length, committed_length, issued_length, sequence.length]
    if lengths != sorted(lengths):
        yield f"has the prefix, committed, issued and known lengths {lengths}, which must ascend"
    if committed_length + sum(count for _, count in rows) != issued_length:
        yield f"has the rows {rows} in flight from {committed_length} to {issued_length}"
    if any((route is Route.PROMPT) != sequence.needs_handover for route, _ in rows):
        yield "has a row in flight on the other route"
    if len(queue_names) > 1 or not STATE_QUEUES[sequence.state].issuperset(queue_names):
        yield "is in a queue of another state"
    if sequence.is_detached:
        if queue_names:
            yield "is in a queue without a reader"
    elif not (queue_names or rows or sequence.lacks_parameters or table.awaits_fence):
        yield "is in no queue, and waits for no result, sampler or fence"
