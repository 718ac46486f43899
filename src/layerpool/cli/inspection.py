"""The `model inspect` command: what a model needs, and how the running pool would serve it."""

from __future__ import annotations

import logging
import sys
from collections.abc import Callable

import msgspec
import typer

from layerpool.cli.access import READ_TIMEOUT_S, PoolAccess
from layerpool.errors import LayerpoolError
from layerpool.estimate.pool import PoolEstimate, check_load, estimate_pool
from layerpool.estimate.queueing import RequestLoad
from layerpool.estimate.report import describe_estimate
from layerpool.models.interface import ModelManifest
from layerpool.models.llama.inspection import Inspection
from layerpool.protocol.capacity import MODEL_PROBE_TIMEOUT_S, PoolCapacity

DEFAULT_STREAM_COUNT, DEFAULT_PROMPT_TOKENS, DEFAULT_OUTPUT_TOKENS = 16, 500, 500


def print_inspection(
    inspection: Inspection,
    find_pool: Callable[[], PoolAccess],
    load_options: tuple[int | None, int | None, int | None],
    is_estimate_required: bool,
    as_json: bool,
) -> None:
    """Print `inspection` and a speed estimate.

    Without `is_estimate_required`, the reason for a missing estimate is a line, not an error.
    """
    if not as_json:
        _print_lines(inspection.lines)
    estimate, reason = None, ""
    try:
        estimate = _request_estimate(inspection.manifest, find_pool, load_options)
    except LayerpoolError as error:
        if is_estimate_required:
            raise
        reason = str(error)
    if as_json:
        document = {"model": inspection.lines, "estimate": estimate, "error": reason or None}
        typer.echo(msgspec.json.format(msgspec.json.encode(document).decode()))
    else:
        typer.echo()
        _print_lines(describe_estimate(estimate) if estimate else {"No speed estimate": reason})


def _request_estimate(
    manifest: ModelManifest | None,
    find_pool: Callable[[], PoolAccess],
    load_options: tuple[int | None, int | None, int | None],
) -> PoolEstimate:
    if manifest is None:
        raise LayerpoolError(
            "the layer sizes of a GGUF file are known only after its download; inspect the "
            "original checkpoint with --quantize int4 or int8 instead"
        )
    stream_count, prompt_tokens, output_tokens = load_options
    max_default = max(manifest.max_context_tokens // 2, 1)
    load = RequestLoad(
        stream_count or DEFAULT_STREAM_COUNT,
        prompt_tokens or min(DEFAULT_PROMPT_TOKENS, max_default),
        output_tokens or min(DEFAULT_OUTPUT_TOKENS, max_default),
    )
    check_load(manifest, load)
    pool = find_pool()
    if sys.stderr.isatty():
        typer.echo("The workers are timing one layer. This takes 3 to 60 s.", err=True)
    answer = pool.send_request(
        "POST",
        "/admin/probe",
        msgspec.to_builtins(manifest),
        MODEL_PROBE_TIMEOUT_S + READ_TIMEOUT_S,
    )
    logging.getLogger("layerpool.planner").setLevel(logging.WARNING)  # none of its plans will run
    return estimate_pool(manifest, msgspec.convert(answer, PoolCapacity), load)


def _print_lines(lines: dict[str, str]) -> None:
    for label, text in lines.items():
        typer.echo(f"{label + ':':30}{text}")
