"""Spends the CPU time that the cost model prescribes."""

from __future__ import annotations

import hashlib
import logging
import math
import random
import time
from pathlib import Path
from typing import Annotated

import msgspec

from layerpool.models.files import ModelError
from layerpool.models.interface import YIELD_INTERVAL_S, YieldCallback

PROFILE_VARIABLE = "LAYERPOOL_SYNTHETIC_PROFILE"
PROFILE_POLL_INTERVAL_S = 0.2
NOISE_INTERVAL_S = 2.0

_MIN_SPIN_S = 50e-6  # a smaller remainder is carried into the next call
_MAX_SPIN_S = 0.05  # bounds the overshoot of one call if the processor's speed changes
_MAX_OVERSHOOT_S = 0.005  # real work at a near-zero cost_scale must not prepay later calls

logger = logging.getLogger(__name__)


class SpeedProfile(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    speed: Annotated[float, msgspec.Meta(gt=0)] = 1.0
    speed_noise: Annotated[float, msgspec.Meta(ge=0, lt=1)] = 0.0
    noise_seed: int = 0
    cost_scale: Annotated[float, msgspec.Meta(ge=0)] = 1.0

    def compute_time_factor(self, time_s: float) -> float:
        """Return the CPU seconds that one second of model cost takes at `time_s`."""
        generator = random.Random(f"{self.noise_seed} {time_s // NOISE_INTERVAL_S}")
        return self.cost_scale / (self.speed * (1 + self.speed_noise * generator.uniform(-1, 1)))


class ProfileReader:
    """Follows a profile file. Without `path`, the profile has the default values."""

    def __init__(self, path: Path | None) -> None:
        self._path = path
        self._profile = self._read_profile()
        self._time_factor = 1.0
        self._next_poll_s = -math.inf

    def get_time_factor(self) -> float:
        now_s = time.monotonic()
        if now_s >= self._next_poll_s:
            self._next_poll_s = now_s + PROFILE_POLL_INTERVAL_S
            try:
                self._profile = self._read_profile()
            except ModelError as error:
                logger.warning("keeping the previous speed profile: %s", error)
            self._time_factor = self._profile.compute_time_factor(now_s)
        return self._time_factor

    def _read_profile(self) -> SpeedProfile:
        if self._path is None:
            return SpeedProfile()
        try:
            return msgspec.json.decode(self._path.read_text("utf-8-sig"), type=SpeedProfile)
        except (OSError, ValueError) as error:
            raise ModelError(f"cannot read {PROFILE_VARIABLE}={self._path}: {error}") from error


class CpuBudget:
    """Keeps the CPU time of one compute thread's kernel calls equal to the sum of their costs."""

    def __init__(self) -> None:
        self.kernel_cpu_s = 0.0
        self.cost_model_cpu_s = 0.0
        self.real_work_cpu_s = 0.0
        self._unspent_s = 0.0  # negative after an overshoot
        self._iteration_s = 1e-6

    def spend_time(
        self, cost_s: float, start_cpu_s: float, yield_thread: YieldCallback | None = None
    ) -> None:
        """Spin for the part of `cost_s` that is unused since thread time `start_cpu_s`.

        The time in `yield_thread` does not count towards `cost_s`.
        """
        now_cpu_s = time.thread_time()
        self.real_work_cpu_s += now_cpu_s - start_cpu_s
        max_spin_s = YIELD_INTERVAL_S if yield_thread else _MAX_SPIN_S
        deadline_cpu_s = start_cpu_s + cost_s + self._unspent_s
        self._unspent_s = 0.0
        while (remaining_s := deadline_cpu_s - now_cpu_s) >= _MIN_SPIN_S:
            if yield_thread:
                yield_thread()
                yielded_s = time.thread_time() - now_cpu_s
                start_cpu_s += yielded_s
                now_cpu_s += yielded_s
                deadline_cpu_s += yielded_s
            iteration_count = math.ceil(min(remaining_s, max_spin_s) / self._iteration_s)
            # One call of any duration, without the GIL, on a few hundred bytes of state.
            hashlib.pbkdf2_hmac("sha256", b"layerpool", bytes(16), iteration_count)
            previous_cpu_s, now_cpu_s = now_cpu_s, time.thread_time()
            expected_s = iteration_count * self._iteration_s
            # Weighted by duration: the fixed overhead distorts a short call.
            error_s = now_cpu_s - previous_cpu_s - expected_s
            self._iteration_s *= 1 + min(error_s / (expected_s + 0.002), 1)
        self._unspent_s = max(self._unspent_s + remaining_s, -_MAX_OVERSHOOT_S)
        self.kernel_cpu_s += now_cpu_s - start_cpu_s
        self.cost_model_cpu_s += cost_s
