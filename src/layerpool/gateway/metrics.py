"""Prometheus metrics, and the traffic of each second for the history."""

from __future__ import annotations

import collections
from bisect import bisect_left
from collections.abc import Iterator
from itertools import accumulate
from typing import get_args

import msgspec
from prometheus_client import CollectorRegistry, Counter, Histogram, generate_latest
from prometheus_client.core import (
    CounterMetricFamily,
    GaugeMetricFamily,
    HistogramMetricFamily,
    Metric,
)
from prometheus_client.registry import Collector

from layerpool.environment import get_random, get_time_s, get_unix_time_s
from layerpool.protocol.history import Measures
from layerpool.protocol.status import DiagnosisCause, PoolStatus

RECENT_SAMPLE_COUNT = 600

_GAP_BUCKETS_S = (0.01, 0.025, 0.05, 0.1, 0.25, 0.5, 0.75, 1, 1.5, 2, 3, 5, 10, 30, 120)
_LATENCY_BUCKETS_S = (0.1, 0.25, 0.5, 1, 2.5, 5, 10, 20, 40, 80, 160, 320, 640, 1280, 2560)


class TrafficSample(msgspec.Struct, frozen=True):
    unix_time_s: float  # for display only
    tokens_per_s: float
    mean_gap_s: float | None
    max_gap_s: float | None
    is_ready: bool


class _GapHistogram(Collector):
    """Each token has a gap, and `Histogram.observe` takes two locks."""

    def __init__(self, model_name: str) -> None:
        self._model_name = model_name
        self._counts = [0] * (len(_GAP_BUCKETS_S) + 1)
        self._sum_s = 0.0

    def record_gap(self, gap_s: float) -> None:
        self._counts[bisect_left(_GAP_BUCKETS_S, gap_s)] += 1
        self._sum_s += gap_s

    def collect(self) -> Iterator[Metric]:
        family = HistogramMetricFamily(
            "layerpool_inter_token_latency_seconds",
            "Time between tokens of a request.",
            labels=["model_name"],
        )
        bounds = [*(str(float(bound)) for bound in _GAP_BUCKETS_S), "+Inf"]
        buckets = list(zip(bounds, accumulate(self._counts), strict=True))
        family.add_metric([self._model_name], buckets, self._sum_s)
        yield family


class Metrics:
    """Counts the traffic of this gateway. Pool-wide values come from a `PoolStatus`."""

    def __init__(self, model_name: str) -> None:
        self._model_name = model_name
        self._registry = CollectorRegistry()
        self._prompt_tokens = self._create_counter("prompt_tokens", "Prompt tokens admitted.")
        self._generated_tokens = self._create_counter("generation_tokens", "Tokens generated.")
        self._prefix_queries = self._create_counter(
            "prefix_cache_queries", "Prompt tokens looked up in the prefix cache."
        )
        self._prefix_hits = self._create_counter(
            "prefix_cache_hits", "Prompt tokens found in the prefix cache."
        )
        self._successes = self._create_counter("request_success", "Requests completed.")
        self._rejections = self._create_counter("admission_rejections", "Requests refused.")
        self._errors = Counter(
            "layerpool_stream_errors",
            "Admitted requests that ended with an error.",
            ["model_name", "code"],
            registry=self._registry,
        )
        self._first_token_time = self._create_histogram(
            "time_to_first_token_seconds", "From admission to the first token.", _LATENCY_BUCKETS_S
        )
        self._gaps = _GapHistogram(model_name)
        self._registry.register(self._gaps)
        self._latency = self._create_histogram(
            "e2e_request_latency_seconds", "From admission to the last token.", _LATENCY_BUCKETS_S
        )
        self.gateway_id = get_random().randbytes(8).hex()  # identifies the source of the samples
        self.recent_samples: collections.deque[TrafficSample] = collections.deque(
            maxlen=RECENT_SAMPLE_COUNT
        )
        self.prefix_query_count = self.prefix_hit_count = 0
        self._interval, self._interval_start_s = Measures(), get_time_s()

    def record_prompt(self, token_count: int) -> None:
        self._prompt_tokens.inc(token_count)
        self._interval.request_count += 1
        self._interval.prompt_token_count += token_count

    def record_prefix_lookup(self, prompt_token_count: int, cached_token_count: int) -> None:
        self._prefix_queries.inc(prompt_token_count)
        self._prefix_hits.inc(cached_token_count)
        self.prefix_query_count += prompt_token_count
        self.prefix_hit_count += cached_token_count
        self._interval.looked_up_token_count += prompt_token_count
        self._interval.reused_token_count += cached_token_count

    def record_saved_usage(self, token_count: int, complete_request_count: int) -> None:
        """Count the tokens and the complete requests that the store has accepted.

        Only the store can tell what a gateway that was cut off has counted.
        """
        self._successes.inc(complete_request_count)
        self._generated_tokens.inc(token_count)

    def record_tokens(
        self, token_count: int, elapsed_s: float, is_first: bool, is_batch: bool
    ) -> None:
        """Record `token_count` tokens, and the time until them.

        No user waits for a batch request, so the history omits its times.
        """
        interval = self._interval
        interval.token_count += token_count
        if is_first:
            self._first_token_time.observe(elapsed_s)
            if not is_batch:
                interval.first_token_count += 1
                interval.first_token_sum_s += elapsed_s
                interval.max_first_token_s = max(interval.max_first_token_s, elapsed_s)
        else:
            self._gaps.record_gap(elapsed_s)
            if not is_batch:
                interval.gap_count += 1
                interval.gap_sum_s += elapsed_s
                if elapsed_s > interval.max_gap_s:
                    interval.max_gap_s = elapsed_s

    def record_completion(self, elapsed_s: float) -> None:
        self._latency.observe(elapsed_s)

    def record_rejection(self) -> None:
        self._rejections.inc()
        self._interval.refusal_count += 1

    def record_stream_error(self, code: str) -> None:
        self._errors.labels(self._model_name, code).inc()
        self._interval.error_count += code != "cancelled"

    def finish_interval(self, is_ready: bool) -> Measures:
        """Return the traffic since the previous call."""
        interval, start_s = self._interval, self._interval_start_s
        self._interval, self._interval_start_s = Measures(), get_time_s()
        sample = TrafficSample(
            unix_time_s=get_unix_time_s(),
            tokens_per_s=interval.token_count / (self._interval_start_s - start_s),
            mean_gap_s=interval.gap_sum_s / interval.gap_count if interval.gap_count else None,
            max_gap_s=interval.max_gap_s or None,
            is_ready=is_ready,
        )
        self.recent_samples.append(sample)
        return interval

    def render_text(self, status: PoolStatus | None) -> bytes:
        text = generate_latest(self._registry)
        return text if status is None else text + generate_latest(_StatusCollector(status))

    def _create_counter(self, name: str, description: str) -> Counter:
        counter = Counter(f"layerpool_{name}", description, ["model_name"], registry=self._registry)
        return counter.labels(self._model_name)

    def _create_histogram(
        self, name: str, description: str, buckets: tuple[float, ...]
    ) -> Histogram:
        return Histogram(
            f"layerpool_{name}",
            description,
            ["model_name"],
            registry=self._registry,
            buckets=buckets,
        ).labels(self._model_name)


class _StatusCollector(Collector):
    def __init__(self, status: PoolStatus) -> None:
        self._status = status

    def collect(self) -> Iterator[Metric]:
        status = self._status
        loads = [pipeline.load for pipeline in status.pipelines]
        cache_capacity = sum(load.cache_token_capacity for load in loads)
        cache_usage = sum(load.cache_token_count for load in loads) / max(cache_capacity, 1)
        single_copy_count = sum(len(pipeline.single_copy_layers) for pipeline in status.pipelines)
        wait_s = status.first_token_wait.max_wait_s
        critical_count = sum(node.loss_effect == "outage" for node in status.nodes)
        for name, description, total in (
            ("ready", "1 if the pool generates tokens.", status.is_ready),
            ("admitting", "1 if the pool accepts new requests.", status.is_admitting),
            ("rebalancing_enabled", "1 if layers move for speed.", status.is_rebalancing_enabled),
            ("single_copy_layers", "Layers whose cache is on one node only.", single_copy_count),
            ("critical_nodes", "Nodes whose loss would stop the pool.", critical_count),
            ("requests_running", "Requests decoding.", sum(load.running_count for load in loads)),
            ("requests_waiting", "Requests queued.", sum(load.waiting_count for load in loads)),
            ("first_token_wait_seconds", "The longest current wait.", wait_s),
            ("kv_cache_usage_ratio", "Cache in use, from 0 to 1.", cache_usage),
        ):
            yield self._create_family(name, description, None, {"": total})

        causes = {diagnosis.cause for diagnosis in (status.outage, *status.warnings) if diagnosis}
        values: dict[str, float] = {cause: cause in causes for cause in get_args(DiagnosisCause)}
        yield self._create_family("diagnosis", "1 for an outage or a warning.", "cause", values)

        stage_counts = collections.Counter(
            stage.node
            for pipeline in status.pipelines
            for stage in (*pipeline.stages, *pipeline.prompt_stages)
        )
        pipelines = {str(pipeline.pipeline_id): pipeline for pipeline in status.pipelines}
        for name, description, field in (
            ("pipeline_epoch", "Current epoch.", "epoch"),
            ("pipeline_pending_layers", "Standbys that are not warm.", "pending_layer_count"),
            ("preemptions_total", "Requests that lost their cache.", "preemption_count"),
            ("draft_tokens_total", "Draft tokens that were verified.", "drafted_token_count"),
            ("accepted_draft_tokens_total", "Those that were right.", "accepted_token_count"),
        ):
            values = {label: getattr(pipeline, field) for label, pipeline in pipelines.items()}
            yield self._create_family(name, description, "pipeline", values)

        node_values = {
            node.name: {
                "node_up": node.state not in ("unreachable", "incompatible"),
                "node_drained": bool(node.drain_reasons),
                "node_degraded": node.is_degraded,
                "node_survives_loss": node.survives_loss,
                "node_stages": stage_counts[node.name],
                "node_speed": node.speed,
                "node_owned_layers": len(node.owned_layers),
                "node_standby_layers": len(node.standby_layers),
                "node_memory_used_bytes": node.memory_used_bytes,
                "node_memory_limit_bytes": node.memory_limit_bytes,
            }
            for node in status.nodes
        }
        for name, description in (
            ("node_up", "1 if the node is reachable and can run the model."),
            ("node_degraded", "1 if the node runs below its usual speed."),
            ("node_drained", "1 if the node is drained, paused or shut down."),
            ("node_survives_loss", "1 if streams would continue without the node at once."),
            ("node_stages", "Ranges of layers that the node owns, on both routes."),
            ("node_speed", "Speed relative to the pipeline's fastest node."),
            ("node_owned_layers", "Layers that the node computes."),
            ("node_standby_layers", "Layers that the node holds as a warm standby."),
            ("node_memory_used_bytes", "Resident memory of the worker."),
            ("node_memory_limit_bytes", "Memory that the worker may use."),
        ):
            values = {node: x for node, row in node_values.items() if (x := row[name]) is not None}
            yield self._create_family(name, description, "node", values)

    def _create_family(
        self, name: str, description: str, label: str | None, values: dict[str, float]
    ) -> Metric:
        family_type = CounterMetricFamily if name.endswith("_total") else GaugeMetricFamily
        labels = ["model_name", label] if label else ["model_name"]
        family = family_type(f"layerpool_{name}", description, labels=labels)
        for label_value, value in values.items():
            family.add_metric([self._status.model, label_value][: len(labels)], float(value))
        return family
