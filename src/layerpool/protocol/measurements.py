"""What workers measure."""

from __future__ import annotations

import msgspec


class StageSample(msgspec.Struct, frozen=True, array_like=True):
    """The elapsed time of one microbatch on one node, without queueing and network time."""

    start_layer: int
    token_count: int
    attended_token_count: int  # sum of the tokens' positions
    layer_durations_s: list[float]  # the first layer includes embedding, the last sampling


class LayerCost(msgspec.Struct, frozen=True, array_like=True):
    """A typical layer takes `batch_s + token_s * tokens + context_s * attended tokens`."""

    batch_s: float
    token_s: float
    context_s: float

    def predict_duration_s(self, token_count: float, attended_token_count: float) -> float:
        return self.batch_s + self.token_s * token_count + self.context_s * attended_token_count


class ProbeResult(msgspec.Struct, frozen=True, array_like=True):
    """The probe layer on one node, run in all idle time for about half a second."""

    probe_index: int  # counts this incarnation's probes
    cost: LayerCost  # median CPU time of the repetitions
    sustained_ratio: float  # CPU time over elapsed time; 0.3 under a 30% quota
