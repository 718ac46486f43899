"""What speculation knows of one admitted sequence."""

from __future__ import annotations

from dataclasses import dataclass, field

from layerpool.models.interface import SamplingParameters
from layerpool.protocol.draft_jobs import Proposal
from layerpool.scheduler.sequences import Sequence
from layerpool.scheduler.speculation.acceptance import AcceptanceTable
from layerpool.scheduler.speculation.lookup import NgramLookup


@dataclass(frozen=True)
class Draft:
    """The tokens that the row which samples `token_index` verifies."""

    token_index: int = -1
    token_ids: list[int] = field(default_factory=list)
    gain: float = 0.0  # in tokens, net of the time of its rows
    wait_s: float = 0.0  # for the draft model
    # After each token, if the parameters depend on the tokens. Such a draft needs them.
    sampling: list[SamplingParameters] = field(default_factory=list)


@dataclass(eq=False)
class Stream:
    sequence: Sequence
    lookup: NgramLookup = field(default_factory=NgramLookup)
    draft: Draft = Draft()
    # The positions of the last draft's accepted tokens, while the owners that wrote them remain.
    accepted_positions: range = range(0)
    open_proposals: list[tuple[AcceptanceTable, Proposal]] = field(default_factory=list)
    model_length: int = 0  # the tokens that the draft model has computed
    model_token_index: int = -1  # of the last proposal that the draft model was asked for

    @property
    def token_index(self) -> int:
        return len(self.sequence.output_token_ids)
