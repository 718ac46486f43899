"""The leader's record of a microbatch."""

from __future__ import annotations

from collections.abc import Iterator
from dataclasses import dataclass, field

from layerpool.protocol.messages import Row
from layerpool.protocol.routes import Route
from layerpool.scheduler.budget import Budget
from layerpool.scheduler.sequences import Sequence


@dataclass(eq=False)
class IssuedMicrobatch:
    microbatch_id: int
    route: Route
    issued_s: float
    budget: Budget
    rows: list[Row] = field(default_factory=list)
    sequences: list[Sequence] = field(default_factory=list)
    token_ids: list[int] = field(default_factory=list)
    decode_row_count: int = 0  # a slow worker may split off the other rows
    is_deferred: bool = False  # it was split off
    is_short: bool = False  # on the prompt route: it has only short prompts
    bypasses_replay: bool = False  # it is short, and chunks of a replay are in flight
    is_regular: bool = True  # it has all the rows that `budget` predicts its round trip for
    attended_token_count: float = 0.0
    header_bytes: int = 0  # an upper bound, as issued
    bottleneck_s: float = 0.0  # on the prompt route: its predicted time on the slowest stage
    earlier_short_s: float = 0.0  # the `bottleneck_s` of all short chunks before it
    sampled_token_ids: list[int] | None = None  # None until its result arrives
    residence_s: float | None = None  # its time on workers, if its result states that
    # By sequence id: the draft tokens of each row that has or follows a draft.
    drafts: dict[int, list[int]] = field(default_factory=dict)

    def iterate_results(self) -> Iterator[tuple[Row, Sequence, list[int]]]:
        """Yield each row with its samples, up to the first that differs from its draft."""
        samples, start = self.sampled_token_ids or [], 0
        for row, sequence in zip(self.rows, self.sequences, strict=True):
            end = start + (row.sampling is not None)
            for draft_id in self.drafts[row.sequence_id] if row.draft_count else ():
                if samples[end - 1] != draft_id:
                    break
                end += 1
            yield row, sequence, samples[start:end]
            start += row.sample_count

    def split_off_prompt_rows(self) -> IssuedMicrobatch:
        """Keep the decode rows, and return the others, as a slow worker has divided them."""
        index = self.decode_row_count
        token_count = sum(row.token_count for row in self.rows[:index])
        deferred = IssuedMicrobatch(
            self.microbatch_id + 1,
            self.route,
            self.issued_s,
            self.budget,
            self.rows[index:],
            self.sequences[index:],
            self.token_ids[token_count:],
            is_deferred=True,
        )
        self.is_regular = False
        del self.rows[index:], self.sequences[index:], self.token_ids[token_count:]
        return deferred
