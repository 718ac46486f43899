"""The work that a set of sequences asks for."""

from __future__ import annotations

from dataclasses import dataclass, field

from layerpool.scheduler.sequences import Sequence


@dataclass
class Demand:
    running_count: int = 0
    running_token_count: int = 0  # their cached tokens
    waiting_count: int = 0
    prefill_token_count: int = 0  # not committed yet
    prefill_attended_count: float = 0.0
    replay_count: int = 0  # part of `waiting_count`
    replay_token_count: int = 0  # part of `prefill_token_count`

    @property
    def prefill_position(self) -> float:
        return self.prefill_attended_count / max(self.prefill_token_count, 1)

    def add_prefill(self, sequence: Sequence, start: int) -> None:
        length = sequence.length
        self.waiting_count += 1
        self.prefill_token_count += length - start
        self.prefill_attended_count += (length**2 - start**2) / 2
        if sequence.is_replay:
            self.replay_count += 1
            self.replay_token_count += length - start

    def add_demand(self, other: Demand) -> None:
        self.running_count += other.running_count
        self.running_token_count += other.running_token_count
        self.waiting_count += other.waiting_count
        self.prefill_token_count += other.prefill_token_count
        self.prefill_attended_count += other.prefill_attended_count
        self.replay_count += other.replay_count
        self.replay_token_count += other.replay_token_count

    @staticmethod
    def sum_demands(*demands: Demand) -> Demand:
        total = Demand()
        for demand in demands:
            total.add_demand(demand)
        return total


@dataclass
class TierDemand:
    """The work of one service tier."""

    decode: Demand = field(default_factory=Demand)  # that only the decode route can compute
    prompt: Demand = field(default_factory=Demand)  # that the prompt route has yet to issue
    overflow_token_count: int = 0  # the part of `prompt` that either route may start

    @property
    def waiting_count(self) -> int:
        return self.decode.waiting_count + self.prompt.waiting_count

    @property
    def max_decode_prefill_count(self) -> int:
        """The last replay, or a single new prompt, is no backlog, and takes the prompt route."""
        is_backlog = (self.prompt.replay_count or self.prompt.waiting_count) > 1
        return self.decode.prefill_token_count + self.overflow_token_count * is_backlog
