"""Connects a `WorkerNode` to the compute thread, the disk and other workers."""

from __future__ import annotations

import asyncio
import logging
import math
import sys
from collections.abc import Awaitable, Callable
from itertools import pairwise

from layerpool.environment import get_process_time_s, get_time_s, get_unix_time_s
from layerpool.models.interface import Backend, ByteArray, ModelManifest, YieldCallback
from layerpool.protocol.messages import (
    Message,
    Microbatch,
    ModelProbeRequest,
    TrafficClass,
    WeightSources,
    WorkerReport,
)
from layerpool.protocol.routes import Lane, Route, get_route_stages
from layerpool.settings import Address, WorkerLimits, WorkerSettings
from layerpool.transport.connection import Connection
from layerpool.transport.endpoint import Endpoint
from layerpool.transport.link import MAX_CHUNK_BYTES
from layerpool.transport.tasks import TaskSet, align_delay_s
from layerpool.worker.cache.page_population import PagePopulator
from layerpool.worker.cache.paged import PagedCache
from layerpool.worker.cache_scrubber import verify_standby_caches_forever
from layerpool.worker.executor import Executor
from layerpool.worker.faults import FaultRecord
from layerpool.worker.host import Host
from layerpool.worker.jobs import Fault, Job
from layerpool.worker.links import ActivationLink, ActivationReceiver
from layerpool.worker.memory import MemoryGuard
from layerpool.worker.node import WorkerNode
from layerpool.worker.probes.link_monitor import LinkMonitor
from layerpool.worker.probes.model import run_model_probe
from layerpool.worker.replication.follower import CacheFollower
from layerpool.worker.replication.publisher import CachePublisher
from layerpool.worker.residence import record_arrival, record_departure
from layerpool.worker.time_use import TimeUse
from layerpool.worker.weights.disk import WeightDisk
from layerpool.worker.weights.files import WeightFiles
from layerpool.worker.weights.loader import WeightLoader

MAINTENANCE_INTERVAL_S = 0.5
TRIM_INTERVAL_S = 0.005
BUSY_DURATION_S = 60.0
FAR_PEER_COUNT = 1  # for link probes, in case those on the same switch have slow ports
YIELDING_PROBE_INTERVAL_S = 30.0

logger = logging.getLogger(__name__)


def _sum_routes(counts: dict[tuple[str, Route], int]) -> dict[str, int]:
    sums: dict[str, int] = {}
    for (name, _), count in counts.items():
        sums[name] = sums.get(name, 0) + count
    return sums


class WorkerRuntime:
    """Implements `NodePort`."""

    def __init__(
        self,
        settings: WorkerSettings,
        host: Host,
        endpoint: Endpoint,
        manifest: ModelManifest,
        backend: Backend,
        tasks: TaskSet,
        send_to_leader: Callable[[Message], None],
        locate_weights: Callable[[int], Awaitable[WeightSources | None]],
    ) -> None:
        cache = PagedCache(
            manifest.cache_bytes_per_token,
            manifest.max_context_tokens,
            host.get_total_memory_bytes(),
            host.create_cache_memory,
            backend.row_checksum_function,
        )
        self.node = WorkerNode(
            endpoint.pool_id, endpoint.name, endpoint.incarnation, manifest, cache, self
        )
        self.executor = Executor(
            backend,
            manifest,
            self._finish_job,
            tasks.report_error,
            self.node.withdraw_outdated_jobs,
        )
        self.publisher = CachePublisher(self.node, endpoint.link)
        self._follower = CacheFollower(self.node, endpoint, tasks)
        self.files = WeightFiles(host, settings.data_directory / "layers", manifest)
        self._disk = WeightDisk(endpoint.name, self.files)
        self.loader = WeightLoader(
            self.node,
            backend,
            self._disk,
            endpoint,
            locate_weights,
            lambda layer: self._memory.has_memory_for(layer),
            lambda: self._memory.is_release_pending(),
            self._report_changed_layers,
        )
        layer_sizes = [file.size_bytes for file in manifest.layers]
        self._memory: MemoryGuard = MemoryGuard(self.node, self.loader, layer_sizes, host)
        self._faults = FaultRecord(host, settings.data_directory)
        self._host = host
        self._endpoint = endpoint
        self._backend = backend
        self._tasks = tasks
        self._send_to_leader = send_to_leader
        self._limits = WorkerLimits(0, 0)
        self._stop_s = math.inf  # when the present pause times out
        self._stop_imminent_s = math.inf  # when half of that timeout has elapsed
        self._failure_domain, self._switch = settings.failure_domain, settings.switch
        self._populator = PagePopulator(
            host, cache, self._follower.request_lengths, self._memory.has_memory_for_cache
        )
        self._links: dict[tuple[str, Route], ActivationLink] = {}
        self._link_monitor = LinkMonitor(endpoint)
        self._probe_s = -math.inf  # of the last speed probe that a leader requested
        self._job_start_s = -BUSY_DURATION_S
        self._progress_s = 0.0  # when a job last ended, or the idle compute thread got one
        self._time_use = TimeUse(self.node)
        self._activation_bytes = 0
        self._receivers: list[ActivationReceiver] = []  # oldest first
        self._resident_bytes = 0
        self._peak_resident_bytes = 0
        self.node.may_compute = lambda: get_time_s() < self._stop_s
        endpoint.link.is_cpu_limited = self._is_cpu_limited
        self.executor.start_probe()
        tasks.start_task(self.loader.load_layers_forever())
        tasks.start_task(self._maintain_memory())
        if cache.compute_checksums:
            tasks.start_task(verify_standby_caches_forever(self.node))
        tasks.start_task(self._link_monitor.check_forever(self._get_peers))
        for measure in (self._link_monitor.probe_forever, self._link_monitor.test_port_forever):
            tasks.start_task(measure(self._get_peers, self._prefers_rare_probes))

    @property
    def is_busy(self) -> bool:
        return get_time_s() - self._job_start_s < BUSY_DURATION_S

    def set_limits(self, limits: WorkerLimits) -> None:
        self._memory.limit_bytes = limits.memory_bytes
        self._disk.limit_bytes = limits.disk_bytes
        self.loader.is_paused = limits.is_paused or limits.is_yielding
        self.executor.cpu_fraction = limits.cpu_fraction
        was_stopped = not self.node.may_compute()
        is_resumed = limits.pause_reason == "schedule" != self._limits.pause_reason
        if is_resumed or not limits.is_paused:
            self._stop_s = self._stop_imminent_s = math.inf
        if limits.is_paused:
            self._stop_s = min(self._stop_s, get_time_s() + limits.pause_timeout_s)
            imminent_s = get_time_s() + limits.pause_timeout_s / 2
            self._stop_imminent_s = min(self._stop_imminent_s, imminent_s)
        self._limits = limits
        if was_stopped and self.node.may_compute():
            self.node.resume_jobs()

    def create_report(self, is_for_leader: bool) -> WorkerReport:
        node, assignment = self.node, self.node.assignment
        samples = list(node.samples) if is_for_leader else []
        if is_for_leader:
            node.samples.clear()
        serial = assignment.serial if assignment else 0
        weight_bytes = self.loader.client.received_bytes
        prefetched_bytes = weight_bytes[TrafficClass.PREFETCH]
        replica_layers = [key for key in node.cache.layers if node.holdings[key].has_cache]
        pause_end_s = self._limits.pause_end_unix_time_s
        return WorkerReport(
            stamp=node.stamp if assignment else None,
            leader_incarnation=assignment.stamp.incarnation if assignment else 0,
            layout_version=assignment.layout_version if assignment else 0,
            revocation_epoch=node.plans[-1].revocation_epoch if assignment else 0,
            memory_limit_bytes=self._memory.limit_bytes,
            memory_used_bytes=self._resident_bytes,
            is_paused=self._limits.is_paused,
            link_bytes_per_s=self._link_monitor.bytes_per_s,
            probe=self.executor.probe_result,
            loaded_layers=frozenset(node.layers),
            disk_layers=self.files.layers,
            owned_layers=node.owned_layers.intersection(node.layers),
            cached_token_counts={key: node.cache.count_entries(key) for key in replica_layers},
            transfers=self.loader.get_transfers() + self._follower.get_transfers(),
            statistics={
                **self._backend.get_statistics(),
                **self._time_use.counters_s,
                "process_cpu_s": get_process_time_s(),
                "peak_memory_bytes": self._peak_resident_bytes,
                "activation_bytes_sent": self._activation_bytes,
                "cache_bytes_sent": self.publisher.sent_bytes,
                "weight_bytes_received": sum(weight_bytes.values()) - prefetched_bytes,
                "weight_bytes_prefetched": prefetched_bytes,
                "rejected_frame_count": node.rejected_frame_count,
            },
            log_version=node.sequence_log.version,
            samples=samples,
            assignment_serial=serial,
            catch_up_serial=self._follower.get_catch_up_serial(serial),
            progress=tuple(map(node.get_progress, Lane)),
            compute_duration_s=get_time_s() - self._progress_s if node.jobs else 0.0,
            freed_sequence_count=node.freed_sequence_count,
            failure_domain=self._failure_domain,
            switch=self._switch,
            error=self.loader.error,
            round_trip_s=self._endpoint.link.round_trip_s,
            disk_bytes_per_s=self.files.read_bytes_per_s,
            pause_reason=self._limits.pause_reason,
            is_yielding=self._limits.is_yielding,
            withheld_memory_bytes=self._limits.withheld_memory_bytes,
            pause_end_delay_s=pause_end_s and pause_end_s - get_unix_time_s(),
            network_cap_bytes_per_s=self._limits.network_bytes_per_s,
            is_stopped=not node.may_compute(),
            is_stop_imminent=get_time_s() >= self._stop_imminent_s,
            sent_s=get_time_s(),
            prompt_cache_layers=frozenset(node.caches.layers.difference(replica_layers)),
            sent_microbatch_counts=_sum_routes(
                {
                    key: link.sent_count
                    for key, link in self._links.items()
                    if not link.is_losing_packets
                }
            ),
            received_microbatch_counts=_sum_routes(
                {
                    (receiver.peer_name, receiver.route): receiver.received_count
                    for receiver in self._receivers
                }
            ),
            memory_fault_count=self._faults.count_weight_faults(),
            cache_fault_count=self._faults.count_cache_faults(),
            checksum_memory_bytes=self._memory.checksum_bytes,
            needs_fence=node.needs_fence,
            is_link_full=self._link_monitor.is_full,
            received_bytes_per_s=self._endpoint.link.uplink.received_bytes_per_s,
            reads_tcp_state=sys.platform == "linux",
            sleep_s=self.executor.remaining_sleep_s,
        )

    def start_speed_probe(self) -> None:
        """Start a speed probe.

        A probe takes a core for half a second, so a yielding worker ignores most requests.
        """
        is_due = get_time_s() - self._probe_s > YIELDING_PROBE_INTERVAL_S
        if not self._limits.is_yielding or (is_due and self.node.owned_layers):
            self._probe_s = get_time_s()
            self.executor.start_probe()

    def start_model_probe(
        self, request: ModelProbeRequest, thread_count: int, send: Callable[[Message], object]
    ) -> None:
        loop = asyncio.get_running_loop()

        def run_probe(yield_thread: YieldCallback) -> None:
            free_bytes = self._memory.limit_bytes - self._host.get_resident_bytes()
            result = run_model_probe(request, thread_count, free_bytes, yield_thread)
            loop.call_soon_threadsafe(send, result)

        self.executor.start_background_task(run_probe)

    async def receive_activations(self, route: Route, connection: Connection) -> None:
        self._receivers.append(
            receiver := ActivationReceiver(connection, route, self._endpoint.link)
        )
        try:
            while True:
                microbatch, payload = await receiver.receive_microbatch()
                self.node.handle_microbatch(record_arrival(microbatch), payload)
                self._endpoint.link.ingress.record_bytes(TrafficClass.ACTIVATIONS, len(payload))
                self._follower.record_activations(len(payload))
        finally:
            self._receivers.remove(receiver)

    def send_to_leader(self, message: Message) -> None:
        self._send_to_leader(record_departure(message))

    def send_microbatch(self, node: str, microbatch: Microbatch, activations: ByteArray) -> None:
        if node in self._get_addresses():
            self._activation_bytes += activations.size
            link = self._get_link(node, microbatch.route)
            link.send_microbatch(record_departure(microbatch), activations)
            self._endpoint.link.egress.record_bytes(TrafficClass.ACTIVATIONS, activations.size)

    def start_job(self, job: Job) -> None:
        self._job_start_s = get_time_s()
        if len(self.node.jobs) == 1:
            self._progress_s = self._job_start_s
        entry_count = len(job.layers) * int(job.layout.token_counts.sum())
        self._memory.release_pages_for_write(entry_count * self.node.cache.entry_bytes)
        self._backend.set_spare_memory(self._memory.spare_workspace_bytes)
        self.executor.start_job(job)
        self._check_cache_growth()

    def publish_entries(self, job: Job) -> None:
        self.publisher.publish_entries(job)

    def pull_prompt_entries(self) -> None:
        self._follower.pull_prompt_entries()

    def populate_pages(self) -> None:
        cache = self.node.cache
        self._memory.release_pages_for_write(MAX_CHUNK_BYTES)  # for the next push
        if not all(map(cache.is_populated, cache.layers.values())):
            self._populator.populate_new_blocks()
        self._check_cache_growth()

    def handle_assignment(self, is_new_revocation: bool) -> None:
        if assignment := self.node.assignment:
            self._populator.is_throttled = is_throttled = (
                self.node.name in assignment.degraded_nodes
            )
            is_decoding = any(stage.node == self.node.name for stage in self.node.plans[-1].stages)
            self._endpoint.link.set_conditions(
                assignment.link_bytes_per_s,
                assignment.is_stopped,
                is_throttled,
                is_decoding,
                assignment.is_shedding,
            )
            self._endpoint.link.uplink.set_topology(
                self.node.name,
                assignment.switches,
                assignment.uplink_bytes_per_s or assignment.link_bytes_per_s,
                assignment.remote_copy_bytes_per_s,
            )
        if is_new_revocation:
            self.publisher.close_connections()
        self.publisher.handle_assignment()
        self.loader.update_layers()
        self._follow_layers(is_new_revocation)
        addresses = self._get_addresses()
        successors = [
            (next_stage.node, route)
            for route in Route
            for stage, next_stage in pairwise(get_route_stages(self.node.plans[-1], route))
            if stage.node == self.node.name
        ]
        for (name, route), link in list(self._links.items()):
            is_unused = len(self.node.plans) == 1 and (name, route) not in successors
            is_broken = is_new_revocation and link.is_losing_packets
            if is_unused or is_broken or addresses.get(name) != link.address:
                self._links.pop((name, route)).close()
        for name, route in successors:
            if name in addresses:
                self._get_link(name, route)
        self._send_to_leader(self.create_report(is_for_leader=True))

    def handle_memory_fault(self, layer_index: int, fault: Fault) -> None:
        """Changed activations count against no worker, since their sender may have the fault."""
        logger.error("the %s of layer %d changed in memory", fault.name.lower(), layer_index)
        if fault is Fault.CACHE:
            self._faults.record_cache_fault()
        elif fault is Fault.WEIGHTS and self.loader.scrubber.handle_fault(layer_index):
            self._faults.record_weight_fault()
        self.loader.update_layers()
        self._report_changed_layers()

    def _follow_layers(self, is_new_revocation: bool = False) -> None:
        self._memory.admit_caches()
        self._populator.populate_new_blocks()
        self._follower.update_sources(is_new_revocation)

    def _report_changed_layers(self) -> None:
        """Follow the changed layers, and report them to the leader.

        A failover may wait for the change, so the leader learns of it before the heartbeat.
        """
        self._follow_layers()
        self._send_to_leader(self.create_report(is_for_leader=True))

    def _get_addresses(self) -> dict[str, Address]:
        return self.node.assignment.addresses if self.node.assignment else {}

    def _is_cpu_limited(self) -> bool:
        assignment = self.node.assignment
        is_degraded = assignment is not None and self.node.name in assignment.degraded_nodes
        return is_degraded and any(job.microbatch.route is Route.DECODE for job in self.node.jobs)

    def _prefers_rare_probes(self) -> bool:
        """Return whether the worker is idle or throttled.

        Under a CPU quota, a probe takes the time of decode steps, and may measure the quota.
        """
        return not self.node.cache.running_sequence_count or self._populator.is_throttled

    def _get_peers(self) -> list[Address]:
        """Return the peers for link probes. A throttled or slow one would lower the result.

        So would a full uplink, so few of them are behind one.
        """
        if (assignment := self.node.assignment) is None:
            return []
        peers = {
            name: address
            for name, address in assignment.addresses.items()
            if name != self.node.name
        }
        slow_nodes = assignment.degraded_nodes | assignment.slow_port_nodes
        names = [name for name in peers if name not in slow_nodes] or list(peers)
        switch = assignment.switches.get(self.node.name)
        if switch and (
            near_names := [name for name in names if assignment.switches.get(name) == switch]
        ):
            names = near_names + [name for name in names if name not in near_names][:FAR_PEER_COUNT]
        return [peers[name] for name in names]

    def _get_link(self, node: str, route: Route) -> ActivationLink:
        if (node, route) not in self._links:
            address = self._get_addresses()[node]
            self._links[node, route] = ActivationLink(self._endpoint, address, route, self._tasks)
        return self._links[node, route]

    def _finish_job(self, job: Job) -> None:
        self._time_use.record_job(job)
        self._progress_s = get_time_s()
        self.node.finish_job(job)

    def _check_cache_growth(self) -> None:
        """Schedule the enforcement of the memory limit, if the limit is imminent.

        Jobs and copies can fill the whole allowance within `MAINTENANCE_INTERVAL_S`.
        """
        if self._memory.is_limit_imminent():
            asyncio.get_running_loop().call_soon(self._enforce_memory_limit)

    def _enforce_memory_limit(self) -> None:
        if self._memory.enforce_limit(get_time_s()):
            self.loader.update_layers()
            self._follow_layers()
        elif self._memory.admit_caches():
            self._follow_layers()

    async def _maintain_memory(self) -> None:
        while True:
            self._enforce_memory_limit()
            self._backend.set_spare_memory(self._memory.spare_workspace_bytes)
            self.loader.is_prefetch_enabled = self._host.is_prefetch_enabled()
            self._populator.populate_ranges(self._memory.prepare_pages())
            self._populator.populate_new_blocks()
            self._link_monitor.record_traffic()
            self._endpoint.link.uplink.update_received_rates()
            self._time_use.sample_waits()
            self._resident_bytes = self._host.get_resident_bytes()
            self._peak_resident_bytes = max(self._peak_resident_bytes, self._resident_bytes)
            self._memory.limit_runtime_memory(get_time_s(), self._resident_bytes)
            if any(cache.is_trimming for cache in self.node.caches):
                await self._continue_trimming()
            else:
                await asyncio.sleep(align_delay_s(MAINTENANCE_INTERVAL_S))

    async def _continue_trimming(self) -> None:
        """Release free cache blocks in small steps, until the next maintenance.

        Only this thread may release free blocks, since it may allocate them at any time.
        """
        deadline_s = get_time_s() + MAINTENANCE_INTERVAL_S
        await asyncio.sleep(TRIM_INTERVAL_S)
        for cache in self.node.caches:
            while cache.is_trimming and get_time_s() < deadline_s:
                self._memory.continue_trim(cache)
                await asyncio.sleep(TRIM_INTERVAL_S)
        self.loader.update_layers()  # a layer may fit now
