"""Uses standbys as sources of cache, which the small caches of the seeds would never need."""

import random

from msgspec.structs import replace

from layerpool.leader.reconciler import Reconciler
from layerpool.protocol.epochs import Verdict
from layerpool.protocol.messages import CacheUpdate
from layerpool.worker.cache.updates import read_segments
from layerpool.worker.jobs import get_written_segments
from layerpool.worker.replication.publisher import CachePublisher

SOURCE_DURATION_S = 2.0
DELIVERY_DELAYS_S = (0.0, 0.3, 1.0, 4.0)


def name_random_sources(monkeypatch, pool):
    """The source of each replica is any member that reports the layer, even a frozen one."""

    def draw_sources(reconciler, member):
        interval_index = int(pool.clock.now_s / SOURCE_DURATION_S)
        generator, sources = random.Random(f"{pool.seed} {member.name} {interval_index}"), {}
        for layer in sorted(member.report.cached_token_counts):
            if names := sorted(
                name
                for name, other in reconciler._members.connected.items()
                if other is not member and layer in other.report.cached_token_counts
            ):
                sources[layer] = generator.choice(names)
        return sources

    monkeypatch.setattr(Reconciler, "get_standby_sources", draw_sources)


def spread_stale_entries(monkeypatch, pool):
    """Every worker gets the wrong entries of each stale job, as if it had pulled them."""
    publish_entries = CachePublisher.publish_entries

    def deliver_update(node, update, payload):
        if assignment := node.assignment:
            sources = dict.fromkeys(range(pool.model.manifest.layer_count), update.stamp.node)
            node.assignment = replace(assignment, standby_sources=sources)
            verdict = node.handle_cache_update(update, payload)
            node.assignment = assignment
            pool.counts[f"stale_update_{verdict.value}"] += verdict is not Verdict.WAIT

    def publish_to_all(publisher, job):
        publish_entries(publisher, job)
        source = publisher._node
        if not pool.checker.is_stale(source.plans[-1], job.microbatch):
            return
        for cache in source.caches:
            segments, arrays = read_segments(cache, get_written_segments(job))
            arguments = (CacheUpdate(source.stamp, segments), b"".join(a.tobytes() for a in arrays))
            for machine in pool.workers if segments else ():
                for delay_s in DELIVERY_DELAYS_S if machine.node not in (None, source) else ():
                    machine.process.call_later(delay_s, deliver_update, machine.node, *arguments)

    monkeypatch.setattr(CachePublisher, "publish_entries", publish_to_all)


def randomize_standby_sources(monkeypatch, pool):
    name_random_sources(monkeypatch, pool)
    spread_stale_entries(monkeypatch, pool)
