"""What workers measure."""

from __future__ import annotations

import math

import msgspec


class StageSample(msgspec.Struct, frozen=True, array_like=True):
    """The elapsed time of one microbatch on one node, without queueing and network time."""

    start_layer: int
    token_count: int
    attended_token_count: int  # sum of the tokens' positions
    layer_durations_s: list[float]  # the first layer includes embedding, the last sampling


class LayerCost(msgspec.Struct, frozen=True, array_like=True):
    """A typical layer takes `batch_s + token_s * tokens + context_s * attended tokens`.

    The probe of a mixture of experts adds the share of `expert_s` that the tokens select, which is
    concave. The estimator passes on a line through the sizes in use, without that term.
    """

    batch_s: float
    token_s: float
    context_s: float
    expert_s: float = 0.0  # to read all experts of a layer
    active_expert_ratio: float = 0.0

    def predict_duration_s(self, token_count: float, attended_token_count: float) -> float:
        duration_s = (
            self.batch_s + self.token_s * token_count + self.context_s * attended_token_count
        )
        return duration_s + self.predict_expert_s(token_count) if self.expert_s else duration_s

    def predict_expert_s(self, token_count: float) -> float:
        return self.expert_s * predict_selected_ratio(self.active_expert_ratio, token_count)


def predict_selected_ratio(active_expert_ratio: float, token_count: float) -> float:
    """Return the share of experts that a microbatch reads, if tokens select them independently."""
    return 1 - math.pow(1 - active_expert_ratio, token_count)


class ProbeResult(msgspec.Struct, frozen=True, array_like=True):
    """The probe layer on one node, run in all idle time for about half a second."""

    probe_index: int  # counts this incarnation's probes
    cost: LayerCost  # median CPU time of the repetitions
    sustained_ratio: float  # CPU time over elapsed time; 0.3 under a 30% quota
