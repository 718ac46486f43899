"""Plans pipelines of several sizes from company.toml's desktops, with the planner's cost model.

python -m benchmarks.pipeline_size 12 16 24
"""

from __future__ import annotations

import sys
import tomllib
from pathlib import Path

from tests.planner.pools import Pool

SCENARIO = tomllib.loads((Path(__file__).parent / "scenarios/company.toml").read_text())


def print_size(node_count: int) -> None:
    desktops = [(n["speed"], n["memory_gb"]) for n in SCENARIO["nodes"] for _ in range(n["count"])]
    indexes = [int((index + 0.5) * len(desktops) / node_count) for index in range(node_count)]
    nodes = [desktops[index] for index in indexes]
    stream_count = SCENARIO["load"]["concurrency"] * node_count // len(desktops)
    pool = Pool(nodes, SCENARIO["model"]["layer_count"], stream_count).run(120)
    pool_speed = sum(speed for speed, _ in desktops)
    rate = pool.predict_rate() * pool_speed / sum(speed for speed, _ in nodes)
    copy_counts = [
        sum(layer in node.cached for node in pool.nodes.values())
        for layer in range(pool.manifest.layer_count)
    ]
    print(
        f"{node_count} nodes: {rate:.0f} tokens/s for {len(desktops)} desktops; "
        f"{len(pool.routes.decode)} + {len(pool.routes.prompt)} stages; "
        f"cache copies: least {min(copy_counts)}, mean {sum(copy_counts) / len(copy_counts):.1f}",
        flush=True,
    )


if __name__ == "__main__":
    for argument in sys.argv[1:]:
        print_size(int(argument))
