"""A sequence's two states, and their transitions: where its cache is, and who reads it."""

from __future__ import annotations

from enum import Enum


class SequenceState(Enum):
    WAITING = "waiting"  # no cache and no sequence id
    DECODE_ROUTE = "decode route"  # every owner of that route has its committed entries
    PROMPT_ROUTE = "prompt route"  # only that route is known to have them, until the handover
    # The prompt route was revoked, and may have written past the committed entries. The sequence
    # hands those over as a prefix, and then waits for a new id.
    INTERRUPTED = "interrupted"
    ENDED = "ended"  # finished, failed, discarded or expired


class ReaderState(Enum):
    """Only an attached sequence is in a queue. The others end at their `expiry_s`."""

    UNCLAIMED = "unclaimed"  # adopted from a previous leader, so its request is unknown
    ATTACHED = "attached"
    DETACHED = "detached"


SEQUENCE_TRANSITIONS = {
    (SequenceState.WAITING, SequenceState.DECODE_ROUTE): "admission or adoption",
    (SequenceState.WAITING, SequenceState.ENDED): "removal",
    (SequenceState.DECODE_ROUTE, SequenceState.PROMPT_ROUTE): "first chunk, or a fence",
    (SequenceState.DECODE_ROUTE, SequenceState.WAITING): "preemption, or the loss of its prefix",
    (SequenceState.DECODE_ROUTE, SequenceState.ENDED): "last token, or removal",
    (SequenceState.PROMPT_ROUTE, SequenceState.DECODE_ROUTE): "handover, or a fence",
    (SequenceState.PROMPT_ROUTE, SequenceState.INTERRUPTED): "revocation of the prompt route",
    (SequenceState.PROMPT_ROUTE, SequenceState.WAITING): "preemption, or the loss of its prefix",
    (SequenceState.PROMPT_ROUTE, SequenceState.ENDED): "removal",
    (SequenceState.INTERRUPTED, SequenceState.DECODE_ROUTE): "a fence",
    (SequenceState.INTERRUPTED, SequenceState.PROMPT_ROUTE): "a fence",
    (SequenceState.INTERRUPTED, SequenceState.WAITING): "handover, preemption, or a lost prefix",
    (SequenceState.INTERRUPTED, SequenceState.ENDED): "removal",
}
"""Each permitted change, with its causes."""


class SequenceStateError(AssertionError):
    """A bug in the scheduler: a forbidden transition, or fields that contradict a state."""
