"""The results of a sweep as text for the terminal."""

from __future__ import annotations

import statistics
from collections.abc import Sequence

from layerpool.simulation.sweep.cases import MAX_RECOVERY_S, CaseResult
from layerpool.testbed.scenario import Scenario

# By field of `CaseResult`: its label, and whether a low value is the worse one.
FIGURES = {
    "healthy_ratio": ("healthy", True),
    "recovery_s": ("recovery", False),
    "render_ratio": ("after render", True),
    "render_pause_s": ("render pause", False),
    "crash_pause_s": ("crash pause", False),
    "lost_layer_count": ("lost layers", False),
}


def _format_value(field: str, value: float) -> str:
    if field == "recovery_s" and value > MAX_RECOVERY_S:
        return "never"
    if field.endswith("_ratio"):
        return f"{value:.0%}"
    return f"{value:.3g}" + " s" * field.endswith("_s")


def format_case(case: Scenario, result: CaseResult) -> str:
    parts = [
        f"{'MISS' if result.is_missed else 'ok  '} {result.name} ({len(case.expand_nodes())} nodes",
        f"{case.model.layer_count} layers",
        f"{case.load.concurrency} streams)",
        *(
            f"{label} {_format_value(field, value)}"
            for field, (label, _) in FIGURES.items()
            if (value := getattr(result, field)) is not None
        ),
        "replay" if result.is_replayed else "",
        f"{result.failed_request_count} failed requests" if result.failed_request_count else "",
        result.error,
    ]
    return ", ".join(filter(None, parts))


def format_summary(results: Sequence[CaseResult]) -> str:
    lines = [f"{'':<13} {'median':>8} {'worst':>8}  worst case"]
    for field, (label, is_low_worse) in FIGURES.items():
        values = sorted((v, r.name) for r in results if (v := getattr(r, field)) is not None)
        if values:
            median = _format_value(field, statistics.median_low(value for value, _ in values))
            worst, name = values[0 if is_low_worse else -1]
            lines.append(f"{label:<13} {median:>8} {_format_value(field, worst):>8}  {name}")
    counts = {
        "missed a limit": sum(r.is_missed for r in results),
        "never recovered": sum((r.recovery_s or 0) > MAX_RECOVERY_S for r in results),
        "replayed": sum(bool(r.is_replayed) for r in results),
        "failed requests": sum(bool(r.failed_request_count) for r in results),
        "crashed": sum(bool(r.error) for r in results),
    }
    totals = ", ".join(f"{count} {label}" for label, count in counts.items())
    return "\n".join([*lines, f"Of {len(results)} cases: {totals}"])
