"""Draws scenarios without events. The ranges are listed in docs/simulation.md."""

from __future__ import annotations

import math
import random

from msgspec.structs import replace

from layerpool.testbed.reports.ceiling import Ceiling
from layerpool.testbed.scenario import (
    LengthDistribution,
    LoadTable,
    ModelTable,
    NetworkTable,
    Node,
    PoolTable,
    Scenario,
)

MAX_LAYER_COUNT = 80
MIN_LAYER_COUNT = 12
STREAMS_PER_NODE = (0.5, 2, 8, 16, 16)
RELATIVE_MEMORY_SIZES = (1, 1, 1.5, 2, 2, 3, 4)


def draw_scenario(seed: int, node_counts: range, memory_ratio: float) -> Scenario:
    """The nodes' memory adds up to `memory_ratio` copies of the weights and the mean cache."""
    generator = random.Random(f"pool {seed}")

    def draw_factor(spread: float) -> float:
        return math.exp(generator.uniform(-1, 1) * math.log(spread))

    node_count = generator.choice(node_counts)
    layer_count = round(node_count * generator.uniform(2.5, 6))
    layer_count = min(max(layer_count, MIN_LAYER_COUNT), MAX_LAYER_COUNT)
    model = ModelTable(
        layer_count=layer_count,
        layer_weight_bytes=generator.choice([500_000_000, 1_750_000_000, 1_750_000_000]),
        cache_bytes_per_token=4096,
        activation_bytes=16384,
        max_context_tokens=8192,
        batch_cost_ms=round(1.5 * draw_factor(2), 3),
        token_cost_ms=round(0.09 * draw_factor(2), 4),
        context_cost_ms=round(0.015 * draw_factor(2), 4),
        layer_cost_factors={
            "0": round(generator.uniform(1, 1.3), 2),
            str(layer_count - 1): round(generator.uniform(1, 1.8), 2),
        },
    )
    prompt_factor = draw_factor(3.5)  # above 1: prompt-heavy
    load = LoadTable(
        prompt_tokens=LengthDistribution(round(400 * prompt_factor), 0.9, 6000),
        output_tokens=LengthDistribution(round(450 / math.sqrt(prompt_factor)), 0.7, 2000),
        concurrency=max(round(node_count * generator.choice(STREAMS_PER_NODE)), 2),
        api_key_count=300,
        api_key_zipf=1.1,
        cancel_fraction=0.02,
        slow_reader_fraction=0.01,
    )
    nodes = tuple(
        Node(
            f"desk-{index + 1:02}",
            generator.choice(RELATIVE_MEMORY_SIZES),
            round(generator.uniform(0.25, 1), 2),
        )
        for index in range(node_count)
    )
    pool = PoolTable(pipeline_count=1, speed_noise=0.03)
    scenario = Scenario(f"pool-{seed}", 1, model, NetworkTable(1000), nodes, load, seed, pool)
    return set_memory_ratio(scenario, memory_ratio)


def set_memory_ratio(scenario: Scenario, memory_ratio: float) -> Scenario:
    """Multiply every node's memory by one factor."""
    model, ceiling = scenario.model, Ceiling(scenario)
    cached_token_count = ceiling.estimate_stream_count() * ceiling.mean_cached_tokens
    layer_bytes = model.layer_weight_bytes + cached_token_count * model.cache_bytes_per_token
    total_gb = sum(node.memory_gb for node in scenario.expand_nodes() if node.online)
    factor = memory_ratio * model.layer_count * layer_bytes / 1e9 / total_gb
    nodes = (replace(node, memory_gb=round(node.memory_gb * factor, 3)) for node in scenario.nodes)
    return replace(scenario, nodes=tuple(nodes))
