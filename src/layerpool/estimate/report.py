"""Words a `PoolEstimate` for an administrator."""

from __future__ import annotations

import math

from layerpool.estimate.pool import PoolEstimate
from layerpool.estimate.speeds import Speeds
from layerpool.models.llama.disk_space import format_size

MAX_LISTED_NAME_COUNT = 5


def describe_estimate(estimate: PoolEstimate) -> dict[str, str]:
    """Return the text of each line by its label."""
    load, workers = estimate.load, _format_count(estimate.worker_count, "worker")
    lines = {"Pool": f"{workers} with {format_size(estimate.memory_bytes)} for weights and cache"}
    if estimate.omitted_workers:
        lines["Not counted"] = _list_workers(estimate.omitted_workers)
    if not (estimate.single and estimate.loaded):
        missing = format_size(estimate.missing_memory_bytes)
        return lines | {"Fits": f"no; it needs another worker with {missing} for weights and cache"}
    if estimate.unmeasured_workers:
        lines["Counted as the slowest"] = _list_workers(estimate.unmeasured_workers)
    pipelines = f" in {estimate.pipeline_count} pipelines" if estimate.pipeline_count > 1 else ""
    lines["Fits"] = (
        f"yes{pipelines}, with room for a cache of {estimate.cache_token_count:,} tokens"
    )
    lines["Each request"] = (
        f"{load.prompt_tokens:,} prompt tokens, {load.output_tokens:,} generated"
    )
    lines["One stream"] = _describe_stream(estimate.single, "")
    if load.stream_count > 1:
        lines[f"{load.stream_count:,} streams"] = _describe_stream(estimate.loaded, " each")
    if (running_count := estimate.loaded.running_count) < load.stream_count:
        lines["Memory limits the load"] = (
            f"{_format_count(running_count, 'stream')} can run at once, and the others wait"
        )
    total_rate = estimate.loaded.total_tokens_per_s
    lines["Throughput"] = (
        f"{_format_number(total_rate)} generated tokens/s, or "
        f"{_format_number(3600 * total_rate / load.output_tokens)} requests an hour"
    )
    return lines


def _describe_stream(speeds: Speeds, suffix: str) -> str:
    rate, delay_s = speeds.stream_tokens_per_s, speeds.first_token_s
    delay = (
        f"{_format_number(delay_s / 60)} min" if delay_s >= 120 else f"{_format_number(delay_s)} s"
    )
    return f"{_format_number(rate)} tokens/s{suffix}, first token after {delay}"


def _list_workers(causes: dict[str, str]) -> str:
    entries = [f"{name} ({causes[name]})" for name in sorted(causes)[:MAX_LISTED_NAME_COUNT]]
    other_count = len(causes) - len(entries)
    return ", ".join(entries) + (f" and {other_count} more" if other_count else "")


def _format_count(count: int, noun: str) -> str:
    return f"{count:,} {noun}{'' if count == 1 else 's'}"


def _format_number(value: float) -> str:
    """Keep two significant digits, since an estimate has no more."""
    digit_count = 1 - math.floor(math.log10(value))
    return f"{round(value, digit_count):,.{max(digit_count, 0)}f}"
