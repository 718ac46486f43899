"""Measure a render on all cores of a serving desktop, and what it costs the pool (Linux).

Example: python benchmarks/render_beside_worker.py --desktop-cores 0 --other-cores 1 2 3 4

The render is a busy process on each core of the first worker, in a session of its own. Its speed
is its share of the time on those cores, without steal time. The baseline is the same before the
pool starts. A star marks the speed of a worker that yields.
"""

import argparse
import contextlib
import os
import sys
import tempfile
import time
from pathlib import Path

import psutil
from llama_pool import pin_process

from layerpool.testbed.hosts.model_cache import create_synthetic_model
from layerpool.testbed.hosts.pool import LocalPool
from layerpool.testbed.hosts.spec import PoolSpec, WorkerSpec
from layerpool.testbed.options import PoolOptions
from layerpool.testbed.scenario import ModelTable

sys.path.insert(0, str(Path(__file__).parents[1]))
from tests.desktop.pool_helpers import BackgroundLoad, get_node

DESKTOP = "desk-0"
MODEL = ModelTable(
    layer_count=24,
    layer_weight_bytes=8_000_000,
    cache_bytes_per_token=256,
    activation_bytes=1024,
    max_context_tokens=1024,
    batch_cost_ms=1.0,
    token_cost_ms=0.1,
    context_cost_ms=0.0,
)


@contextlib.contextmanager
def run_render(cores):
    """Yield a function that returns the render's share of `cores` since its last call."""
    script = (
        "import os, sys\n"
        "cores = sys.argv[1:]\n"
        "while len(cores) > 1 and os.fork() == 0: cores.pop()\n"
        "os.sched_setaffinity(0, [int(cores[-1])])\n"
        "while True: pass"
    )
    command = [sys.executable, "-I", "-S", "-c", script, *map(str, cores)]
    render = psutil.Popen(command, start_new_session=True)

    def read_times_s():
        processes = [render, *render.children(recursive=True)]
        run_ns = sum(
            int(Path(f"/proc/{p.pid}/schedstat").read_text().split()[0]) for p in processes
        )
        steal_s = sum(psutil.cpu_times(percpu=True)[core].steal for core in cores)
        return run_ns / 1e9, time.monotonic() * len(cores) - steal_s

    previous = [read_times_s()]

    def measure_share():
        previous.append(end := read_times_s())
        start = previous.pop(0)
        return (end[0] - start[0]) / (end[1] - start[1])

    try:
        yield measure_share
    finally:
        os.killpg(render.pid, 9)
        render.wait()


def print_intervals(pool, load, duration_s, interval_s, measure_speed=None):
    start_s = last_s = time.monotonic()
    worker = psutil.Process(pool.get_pid(DESKTOP))
    worker.cpu_percent()
    while last_s - start_s < duration_s:
        token_count = load.token_count
        time.sleep(interval_s)
        speed = f"{measure_speed():6.1%}" if measure_speed else "     -"
        now_s = time.monotonic()
        rate, last_s = (load.token_count - token_count) / (now_s - last_s), now_s
        node = get_node(status := pool.get_status(), DESKTOP)
        speeds = [f"{x.speed:.2f}{'*' * x.is_yielding}" for x in status.nodes if x.speed]
        print(
            f"{now_s - start_s:5.0f} s  render {speed}  worker {worker.cpu_percent():5.1f}% of a "
            f"core, {node.memory_used_bytes / 1e6:4.0f} MB, {len(node.owned_layers):2} owned, "
            f"{len(node.assigned_layers):2} held, {node.state}{', yielding' * node.is_yielding}  "
            f"pool {rate:4.0f} tokens/s, longest gap {load.pop_max_gap_s():.2f} s, "
            f"speeds {' '.join(speeds)}",
            flush=True,
        )


def main():
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("--desktop-cores", type=int, nargs="+", required=True)
    parser.add_argument("--other-cores", type=int, nargs="+", required=True)
    parser.add_argument("--worker-count", type=int, default=4)
    parser.add_argument("--memory-gb", type=float, default=0.5)
    parser.add_argument("--stream-count", type=int, default=16)
    parser.add_argument("--render-s", type=float, default=30)
    parser.add_argument("--after-s", type=float, default=60)
    parser.add_argument("--everywhere", action="store_true", help="render on the other cores too")
    arguments = parser.parse_args()
    cores = arguments.desktop_cores
    pin_process(os.getpid(), arguments.other_cores)
    with run_render(cores) as measure_share:
        time.sleep(5)
        idle_share = measure_share()
    print(f"on the idle desktop, the render has {idle_share:.1%} of its cores")
    memory_bytes = round(arguments.memory_gb * 1e9)
    # The other workers share their cores with this program, which is not their user's.
    environment = {} if arguments.everywhere else {"LAYERPOOL_YIELD_CPU": "false"}
    workers = [
        WorkerSpec(f"desk-{index}", memory_bytes, environment=environment if index else {})
        for index in range(arguments.worker_count)
    ]
    with tempfile.TemporaryDirectory() as directory:
        create_synthetic_model(model_path := Path(directory, "model"), MODEL)
        spec = PoolSpec(model_path, tuple(workers), options=PoolOptions(pipeline_count=1))
        with LocalPool(spec, Path(directory, "pool")) as pool:
            pin_process(pool.get_pid(DESKTOP), cores)
            pool.wait_until_ready()
            with BackgroundLoad(
                pool.urls, pool.api_key, model_path, arguments.stream_count
            ) as load:
                print("before the render")
                print_intervals(pool, load, 30, 10)
                print("during the render")
                with contextlib.ExitStack() as renders:
                    measure_share = renders.enter_context(run_render(cores))
                    if arguments.everywhere:
                        renders.enter_context(run_render(arguments.other_cores))
                    print_intervals(
                        pool, load, arguments.render_s, 2, lambda: measure_share() / idle_share
                    )
                print("after the render")
                print_intervals(pool, load, arguments.after_s, 10)
    print("all tokens equal the reference")


if __name__ == "__main__":
    main()
