"""What a run needs from a pool, whether its processes are real or simulated."""

from __future__ import annotations

from abc import ABC, abstractmethod
from collections.abc import Iterable
from typing import Literal

from layerpool.models.interface import Model
from layerpool.protocol.status import PoolStatus
from layerpool.testbed.admin import AdminClient
from layerpool.testbed.hosts.spec import PoolSpec
from layerpool.testbed.scenario import LOAD_GENERATOR


class Pool(ABC):
    """All methods block. Links start unlimited; `set_links_limited` applies the rates of `spec`."""

    spec: PoolSpec
    admin: AdminClient
    local_hosts: list[str]
    model: Model

    def get_status(self) -> PoolStatus:
        return self.admin.get_status()

    def drain_host(self, host: str, is_drained: bool = True) -> None:
        self.admin.set_drained(host, is_drained)

    def list_partition_pairs(
        self, host: str, peers: Iterable[str] | None = None, is_one_way: bool = False
    ) -> set[tuple[str, str]]:
        """Return the (source, destination) pairs that a partition of `host` blocks.

        `peers` defaults to every other host and the clients. One-way: `host` cannot send.
        """
        peers = [*self.spec.host_names, LOAD_GENERATOR] if peers is None else peers
        pairs = {(host, peer) for peer in peers if peer != host}
        return pairs if is_one_way else pairs | {(peer, host) for _, peer in pairs}

    @property
    @abstractmethod
    def has_link_control(self) -> bool: ...

    @abstractmethod
    def read_link_bytes(self) -> dict[str, tuple[int, int]]:
        """Return each host's sent and received bytes."""

    @abstractmethod
    def read_uplink_bytes(self) -> dict[str, tuple[int, int]]:
        """Return the bytes that each switch has sent to the core, and received from it."""

    @abstractmethod
    def set_cost_scale(self, cost_scale: float) -> None:
        """Multiply the CPU cost of a synthetic model on every local worker."""

    @abstractmethod
    def set_links_limited(self, is_limited: bool) -> None:
        """Apply or lift the spec's link and uplink rates; no effect without `has_link_control`."""

    @abstractmethod
    def set_prefetch_enabled(self, is_enabled: bool) -> None:
        """Enable or disable the workers' prefetching.

        A warm-up must not fill the workers' disks beyond what the scenario allows.
        """

    @abstractmethod
    def limit_link(self, host: str, bytes_per_s: float | None) -> None:
        """Limit the link of `host`. None restores the rate of the spec."""

    @abstractmethod
    def limit_memory(self, host: str, memory_bytes: int | None) -> None:
        """Limit the memory of `host`. None restores the limit of the spec."""

    @abstractmethod
    def reclaim_host(self, host: str, is_reclaimed: bool = True) -> None:
        """Act as `layerpool pause` on `host`, or as `layerpool resume`."""

    @abstractmethod
    def set_blocked_pairs(self, pairs: set[tuple[str, str]]) -> None: ...

    @abstractmethod
    def throttle_host(self, host: str, factor: float) -> None:
        """Limit `host` to `factor` of one core, also across restarts. 1 removes the limit."""

    @abstractmethod
    def start_host(self, host: str) -> None:
        """Start an offline or killed host on its present disk; no effect on a running one."""

    @abstractmethod
    def pause_host(self, host: str) -> None: ...

    @abstractmethod
    def resume_host(self, host: str) -> None: ...

    @abstractmethod
    def kill_host(self, host: str, disk: Literal["keep", "empty", "old"] = "keep") -> None:
        """Send SIGKILL to `host`. `disk="old"` restores the copy that `snapshot_disk` made."""

    @abstractmethod
    def snapshot_disk(self, host: str) -> None: ...
