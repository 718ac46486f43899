"""The plot of a run: throughput, token gaps and layer ownership on one time axis."""

from __future__ import annotations

from pathlib import Path
from typing import Any

import numpy as np
from matplotlib import colormaps
from matplotlib.axes import Axes
from matplotlib.figure import Figure
from numpy.typing import NDArray

from layerpool.testbed.reports.records import StatusSample
from layerpool.testbed.scenario import Scenario

SMOOTHING_S = 5
MAX_LABEL_COUNT = 50

Times = NDArray[np.float64]


def draw_timeline(
    path: Path,
    scenario: Scenario,
    token_times_s: Times,
    gaps_s: tuple[Times, Times],
    phases: list[dict[str, Any]],
    samples: list[StatusSample],
) -> None:
    figure = Figure(figsize=(12, 9), layout="constrained")
    axes = figure.subplots(3, sharex=True, height_ratios=(3, 2, 5))
    figure.suptitle(scenario.name, parse_math=False)
    edges_s = np.arange(int(np.ceil(scenario.duration_s)) + 1, dtype=float)
    _draw_throughput(axes[0], edges_s, token_times_s, phases)
    _draw_gaps(axes[1], edges_s, *gaps_s)
    _draw_ownership(axes[2], edges_s, scenario.model.layer_count, samples)
    for phase in phases[1:]:
        for axis in axes:
            axis.axvline(phase["start_s"], color="black", linestyle=":", linewidth=1)
        hosts = phase["hosts"]
        subject = hosts[0] if len(hosts) == 1 else f"{len(hosts)} hosts" if hosts else ""
        axes[0].annotate(
            f"{phase['action'].replace('_', ' ')} {subject}",
            (phase["start_s"], 0),
            xytext=(3, 4),
            textcoords="offset points",
            rotation=90,
            fontsize=8,
        )
    axes[2].set(xlim=(0, scenario.duration_s), xlabel="time (s)")
    figure.savefig(path, dpi=110)


def _draw_throughput(
    axis: Axes, edges_s: Times, times_s: Times, phases: list[dict[str, Any]]
) -> None:
    ends = np.searchsorted(times_s, edges_s)
    rates = (ends - np.searchsorted(times_s, edges_s - SMOOTHING_S)) / SMOOTHING_S
    axis.stairs(np.diff(ends), edges_s, baseline=None, color="C0", alpha=0.25)
    axis.plot(edges_s, rates, color="C0", label=f"generated ({SMOOTHING_S} s mean)")
    if phases[0]["ceiling_tokens_per_s"] is not None:
        ceilings = [phase["ceiling_tokens_per_s"] for phase in phases]
        boundaries_s = [0, *(phase["end_s"] for phase in phases)]
        axis.stairs(ceilings, boundaries_s, baseline=None, color="C3", label="ceiling", zorder=3)
    axis.set(ylabel="tokens/s", ylim=(0, None))
    axis.legend(loc="lower right", fontsize=8)


def _draw_gaps(axis: Axes, edges_s: Times, starts_s: Times, ends_s: Times) -> None:
    order = np.argsort(ends_s)
    groups = np.split((ends_s - starts_s)[order], np.searchsorted(ends_s[order], edges_s[1:-1]))
    for label, percent, color in (("longest", 100, "C1"), ("median", 50, "C0")):
        values = [np.percentile(group, percent) if len(group) else np.nan for group in groups]
        axis.plot(edges_s[1:], values, ".-", markersize=2, linewidth=1, color=color, label=label)
    axis.set(ylabel="token gap (s)", ylim=(0, None))
    axis.legend(loc="upper right", fontsize=8)


def _get_routes(sample: StatusSample) -> dict[tuple[int, int], list[tuple[str, int, int]]]:
    """Return the stages by pipeline id and route index."""
    return {
        (pipeline.pipeline_id, index): stages
        for pipeline in sample.pipelines
        for index, stages in enumerate((pipeline.stages, pipeline.prompt_stages))
        if stages
    }


def _draw_ownership(
    axis: Axes, edges_s: Times, layer_count: int, samples: list[StatusSample]
) -> None:
    """Routes are stacked. A node keeps its colour, so a moving boundary is a visible step."""
    samples = [sample for sample in samples if sample.time_s > -2]
    route_keys = sorted({key for sample in samples for key in _get_routes(sample)})
    label = "layers of each route: decodes below prompts" if len(route_keys) > 1 else "layer"
    axis.set(ylabel=label)
    if not route_keys:
        return
    palette = colormaps["tab20"]
    color_indexes: dict[str, int] = {}
    image = np.ones((len(route_keys) * layer_count, len(samples), 4))
    labels: list[tuple[str, float, float]] = []  # a node's stages when it first joins a route
    labelled_owners: set[tuple[str, int]] = set()  # node and offset
    for column, sample in enumerate(samples):
        for key, stages in _get_routes(sample).items():
            offset = route_keys.index(key) * layer_count
            for node, start, end in stages:
                color_index = color_indexes.setdefault(node, 7 * len(color_indexes) % palette.N)
                image[offset + start : offset + end, column] = palette(color_index)
                if (node, offset) not in labelled_owners:
                    labels.append((node, max(sample.time_s, 0), offset + (start + end) / 2))
            labelled_owners.update((node, offset) for node, _, _ in stages)
    times_s = [*(sample.time_s for sample in samples), max(edges_s[-1], samples[-1].time_s)]
    axis.pcolormesh(times_s, np.arange(len(image) + 1), image, rasterized=True)
    if len(labels) <= MAX_LABEL_COUNT:
        for node, time_s, layer in labels:
            position = (time_s, layer)
            axis.annotate(
                node, position, xytext=(3, 0), textcoords="offset points", va="center", fontsize=7
            )
