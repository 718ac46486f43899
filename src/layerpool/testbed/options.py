"""Command line choices for a pool. Every process imports this module: it must import little."""

from dataclasses import dataclass
from enum import StrEnum

from layerpool.settings import CutoverMode, StandbyMode


class ThrottleMethod(StrEnum):
    AUTO = "auto"
    CGROUP = "cgroup"
    SIGNAL = "signal"
    BUSY = "busy"


@dataclass(frozen=True)
class PoolOptions:
    """Choices that a scenario leaves open."""

    scale: int = 1
    thread_count: int = 1
    pipeline_count: int | None = None  # None: as in the scenario; 0: the pool chooses
    standby_mode: StandbyMode | None = None
    cutover_mode: CutoverMode | None = None
    throttle_method: ThrottleMethod = ThrottleMethod.AUTO
    use_namespaces: bool = True
    prefix_reuse: bool = True
    speculation: bool = True
    draft_model: str | None = None
