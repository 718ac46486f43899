"""Counts the work and the memory that the sequences ask for, in one pass over all of them."""

from __future__ import annotations

from collections.abc import Collection
from dataclasses import dataclass, field

from layerpool.scheduler.demand import Demand
from layerpool.scheduler.sequences import Sequence
from layerpool.scheduler.table import SequenceTable


@dataclass
class Load:
    """Omits the detached sequences."""

    total: Demand = field(default_factory=Demand)  # of both routes and both service tiers
    interactive: Demand = field(default_factory=Demand)  # only the running streams
    batch: Demand = field(default_factory=Demand)  # only the running streams
    pending: list[Sequence] = field(default_factory=list)  # need prefill; have or can get memory
    queued_token_count: int = 0  # that the sequences without cache would reserve
    max_waiting_token_count: int = 0  # the cache that the longest of those needs
    has_blocked_sequences: bool = False  # they wait for memory
    has_detached_sequences: bool = False


def count_load(table: SequenceTable, fitting: Collection[Sequence]) -> Load:
    """Return the demand of each service tier.

    `fitting` are the sequences without cache for which there is memory.
    """
    load, prefilling = Load(), table.queues.prefilling
    for sequence in table.sequences.values():
        if sequence.is_detached:
            load.has_detached_sequences = True
            continue
        is_admitted = sequence.is_admitted
        if is_admitted and sequence.is_decoding and sequence not in prefilling:
            running = load.batch if sequence.is_batch else load.interactive
            running.running_count += 1
            running.running_token_count += sequence.length
            continue
        if is_admitted or sequence in fitting:
            load.pending.append(sequence)
            load.total.add_prefill(sequence, sequence.committed_length)
        else:
            load.has_blocked_sequences = True
            load.total.waiting_count += 1
        if not is_admitted:
            load.queued_token_count += sequence.reserved_token_count
            load.max_waiting_token_count = max(
                load.max_waiting_token_count, sequence.cache_token_count
            )
    load.total.add_demand(load.interactive)
    load.total.add_demand(load.batch)
    return load
