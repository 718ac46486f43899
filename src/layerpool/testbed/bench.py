"""Runs a scenario, on a pool of its own or on a running one, and writes the run directory."""

from __future__ import annotations

import contextlib
import tempfile
from collections.abc import Callable
from dataclasses import asdict
from pathlib import Path

import uvloop

from layerpool import __version__
from layerpool.errors import LayerpoolError
from layerpool.models.files import read_manifest
from layerpool.protocol.status import PoolStatus
from layerpool.testbed.admin import Cluster
from layerpool.testbed.hosts.launcher import list_limitations, raise_file_limit
from layerpool.testbed.hosts.model_cache import get_cache_directory, get_cached_model
from layerpool.testbed.hosts.pool import LocalPool
from layerpool.testbed.hosts.spec import create_pool_spec
from layerpool.testbed.http_run import HttpRun
from layerpool.testbed.load.warm_up import RunOptions
from layerpool.testbed.load.workload import Workload
from layerpool.testbed.options import PoolOptions
from layerpool.testbed.progress import show_progress
from layerpool.testbed.reports.ceiling import Ceiling
from layerpool.testbed.reports.report import Report, write_report
from layerpool.testbed.scenario import Scenario, read_scenario


def run_bench(
    scenario_path: Path,
    output_directory: Path,
    pool_options: PoolOptions,
    run_options: RunOptions,
    cluster: Cluster | None = None,
    observe_status: Callable[[PoolStatus, float | None], None] | None = None,
) -> Report:
    """Return the report, not yet verified. With `cluster`, only generate load and record.

    `observe_status` receives each status and the measurement's start on the monotonic clock.
    """
    scenario = read_scenario(scenario_path)
    scenario_text = create_run_directory(output_directory, scenario_path)
    raise_file_limit()
    with show_progress("Preparing the model"):
        model_path = _find_model(scenario, pool_options.scale, cluster)
        manifest = read_manifest(model_path)
        stream_count = Ceiling(scenario).estimate_stream_count()
    workload = Workload(
        scenario.load, manifest.max_context_tokens, manifest.vocabulary_size, scenario.seed
    )
    metadata: Report = {
        "version": __version__,
        "model_path": str(model_path),
        "network": "external",
    }
    warnings = []
    with contextlib.ExitStack() as stack:
        pool = None
        if cluster is None:
            pool = LocalPool(
                create_pool_spec(scenario, model_path, pool_options),
                Path(tempfile.mkdtemp(prefix="run-", dir=get_cache_directory())),
                log_directory=output_directory / "logs",
                is_temporary=True,
            )
            with show_progress("Starting the hosts"):
                cluster = stack.enter_context(pool).get_cluster()
            metadata |= asdict(pool.spec.options)
            metadata |= {"network": pool.network.kind, "throttle_method": pool.throttle_method}
            warnings = list_limitations(pool)
        run = HttpRun(scenario, cluster, pool, workload, stream_count, run_options)
        if observe_status:
            run.monitor.observers.append(lambda status: observe_status(status, run.start_s))
        try:
            uvloop.run(run.generate_load())
            metadata |= run.collect_metadata()
        finally:
            stack.close()
            run.write_records(output_directory, scenario_text)
    metadata["warnings"] += warnings
    with show_progress("Writing the report"):
        return write_report(output_directory, scenario, metadata)


def create_run_directory(directory: Path, scenario_path: Path) -> str:
    """Return the scenario's text. It is saved with the records, so a failed start leaves none."""
    if (directory / "streams.jsonl").exists():
        raise LayerpoolError(f"{directory} already holds a run; choose another --output-directory")
    copy_path = directory / "scenario.toml"
    try:
        directory.mkdir(parents=True, exist_ok=True)
        # Without a byte order mark, which TOML parsers refuse.
        text = scenario_path.read_text("utf-8-sig")
        if not copy_path.exists():
            # Each run writes `copy_path` first, so no run has written these files.
            for name in ("report.json", "events.jsonl", "cutovers.jsonl", "status.jsonl"):
                if (path := directory / name).exists():
                    raise LayerpoolError(f"{path} exists; choose another --output-directory")
        elif copy_path.read_text("utf-8-sig", errors="replace") != text:
            raise LayerpoolError(
                f"{copy_path} differs from {scenario_path}; choose another --output-directory"
            )
        tempfile.TemporaryFile(dir=directory).close()  # fails now, not after the run
    except OSError as error:
        raise LayerpoolError(f"cannot write {directory}: {error.strerror}") from error
    return text


def _find_model(scenario: Scenario, scale: int, cluster: Cluster | None) -> Path:
    if cluster is not None and Path(cluster.model_path).is_dir():
        return Path(cluster.model_path)
    return get_cached_model(scenario.model, scale)
