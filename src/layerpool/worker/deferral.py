"""Lets a worker that has slowed down put off prompt rows, before its leader knows. No I/O."""

from __future__ import annotations

from collections import deque

from msgspec.structs import replace

from layerpool.models.checksums import ROW_CHECKSUM_BYTES
from layerpool.models.interface import ByteArray
from layerpool.protocol.messages import Microbatch
from layerpool.worker.jobs import Job

MIN_BACKLOG_S = 0.7
BACKLOG_GAP_RATIO = 1.4
RECENT_JOB_COUNT = 3


class SlowdownDetector:
    def __init__(self) -> None:
        self._durations_s: deque[float] = deque(maxlen=RECENT_JOB_COUNT)
        self._last_end = (-1, 0)  # microbatch id and end layer

    def record_job(self, job: Job) -> None:
        """The slices of a stage count as one job."""
        microbatch, duration_s = job.microbatch, sum(job.layer_durations_s)
        if not microbatch.is_background:
            if self._last_end == (microbatch.microbatch_id, microbatch.next_layer):
                duration_s += self._durations_s.pop()
            self._durations_s.append(duration_s)
            self._last_end = (microbatch.microbatch_id, job.end_layer)

    def estimate_backlog_s(self, microbatches: list[Microbatch]) -> float:
        """Return the time that `microbatches` take here, without those in the background."""
        count = sum(not microbatch.is_background for microbatch in microbatches)
        return count * sum(self._durations_s) / max(len(self._durations_s), 1)

    def requires_deferral(self, microbatches: list[Microbatch]) -> bool:
        """Whether the worker that holds `microbatches`, queued or running, must defer prompt rows.

        It must if they take much longer than the leader expects of a whole cycle. It must also
        behind deferred rows, because later rows may need their cache entries.
        """
        if any(microbatch.is_deferred for microbatch in microbatches):
            return True
        gaps_s = [m.expected_gap_s for m in microbatches if not m.is_background]
        return len(gaps_s) > 1 and self.estimate_backlog_s(microbatches) > max(
            MIN_BACKLOG_S, BACKLOG_GAP_RATIO * min(gaps_s)
        )


def defer_prompt_rows(
    microbatch: Microbatch, activations: ByteArray
) -> list[tuple[Microbatch, ByteArray]]:
    """Return the parts of `microbatch`. The rows after its decode rows get the next id."""
    index = microbatch.decode_row_count
    if microbatch.is_background or index == len(microbatch.rows):
        return [(microbatch, activations)]
    if index == 0:
        return [(replace(microbatch, is_deferred=True), activations)]
    rows, token_ids = microbatch.rows, microbatch.token_ids
    token_count = sum(row.token_count for row in rows[:index])
    checksum_bytes = token_count * ROW_CHECKSUM_BYTES
    decodes = replace(
        microbatch,
        rows=rows[:index],
        token_ids=token_ids[:token_count],
        checksums=microbatch.checksums[:checksum_bytes],
        is_split=True,
    )
    prompts = replace(
        microbatch,
        microbatch_id=microbatch.microbatch_id + 1,
        rows=rows[index:],
        token_ids=token_ids[token_count:],
        checksums=microbatch.checksums[checksum_bytes:],
        decode_row_count=0,
        is_split=True,
        is_deferred=True,
    )
    return [(decodes, activations[:token_count]), (prompts, activations[token_count:])]
