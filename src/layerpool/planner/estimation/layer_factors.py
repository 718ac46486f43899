"""Learns the cost of each layer, relative to the other layers of the same stage."""

from __future__ import annotations

from statistics import median, median_low

from layerpool.protocol.measurements import StageSample

SAMPLE_COUNT = 15  # for each update; a layer's first factor takes a third of that
TOLERANCE = 0.06  # smaller differences are noise, and would move boundaries


class LayerFactors:
    def __init__(self, layer_count: int) -> None:
        self.factors = [1.0] * layer_count
        self.measured_layers: set[int] = set()
        self._ratios: list[list[float]] = [[] for _ in range(layer_count)]

    def get_typical_layer_s(self, sample: StageSample) -> float:
        """Return the time of a layer with the factor 1 in `sample`."""
        layers, offset = self._select_comparable_layers(sample), sample.start_layer
        duration_s = sum(sample.layer_durations_s[layers.start - offset : layers.stop - offset])
        return duration_s / sum(self.factors[layers.start : layers.stop])

    def record_sample(self, sample: StageSample, predicted_layer_s: float) -> float:
        """Return the ratio by which new factors change `get_typical_layer_s` for this stage."""
        durations_s = sample.layer_durations_s
        if _has_clock_ticks(sample):
            return 1.0
        if len(durations_s) > 1:
            typical_s = median_low(durations_s)
        elif sample.start_layer in {0, len(self.factors) - 1} - self.measured_layers:
            typical_s = (
                predicted_layer_s  # no second layer gives the cost of embedding and sampling
            )
        else:
            return 1.0
        previous_s = self.get_typical_layer_s(sample)
        for layer, duration_s in enumerate(durations_s, sample.start_layer):
            self._record_ratio(layer, duration_s / typical_s, 0.05 if len(durations_s) > 1 else 1.0)
        return self.get_typical_layer_s(sample) / previous_s

    def _record_ratio(self, layer: int, ratio: float, min_factor: float) -> None:
        ratios = self._ratios[layer]
        ratios.append(ratio)
        if len(ratios) < SAMPLE_COUNT // (1 if layer in self.measured_layers else 3):
            return
        factor = max(median(ratios), min_factor)
        ratios.clear()
        if abs(factor - 1) < TOLERANCE:
            factor = 1.0
        if abs(factor / self.factors[layer] - 1) > TOLERANCE / 2:
            self.factors[layer] = factor
        self.measured_layers.add(layer)

    def _select_comparable_layers(self, sample: StageSample) -> range:
        """Leave out embedding and sampling, whose cost depends on the requests."""
        layers = range(sample.start_layer, sample.start_layer + len(sample.layer_durations_s))
        if _has_clock_ticks(sample):
            return layers
        return range(max(layers.start, 1), min(layers.stop, len(self.factors) - 1)) or layers


def _has_clock_ticks(sample: StageSample) -> bool:
    """Whether a coarse thread clock, as on Windows, gave some layers none of the stage's time."""
    return min(sample.layer_durations_s) < 1e-3 * max(sample.layer_durations_s)
