"""The generations in a gateway's memory."""

from __future__ import annotations

from collections import Counter, OrderedDict

from layerpool.environment import get_boot_time_s
from layerpool.errors import PoolOverloadedError
from layerpool.gateway.requests.generation import Generation

IDLE_CACHE_TIME_S = 300.0
IDLE_CACHE_VALUE_COUNT = 1_000_000
MAX_KEY_VALUE_COUNT = 32 * 2**20  # by `Generation.value_count`: about 500 MB


class GenerationTable:
    """Holds at most one `Generation` per request.

    One that is no longer in use stays cached for some minutes, so that its client can read its
    tokens here even while the store is unavailable.
    """

    def __init__(self, retention_s: float) -> None:
        self.active: dict[str, Generation] = {}
        self._idle: OrderedDict[str, tuple[Generation, float, int]] = OrderedDict()
        self._idle_time_s = min(IDLE_CACHE_TIME_S, retention_s)
        self._idle_value_count = 0
        self._value_counts: dict[str, int] = {}  # of each active generation, as last counted
        self._key_value_counts: Counter[str] = Counter()

    def find_generation(self, request_id: str) -> Generation | None:
        if request_id in self._idle:
            return self._idle[request_id][0]
        return self.active.get(request_id)

    def list_generations(self) -> list[Generation]:
        return [*self.active.values(), *(generation for generation, _, _ in self._idle.values())]

    def list_key_ids(self) -> list[str]:
        """Return the keys that have an active generation."""
        return [key_id for key_id, count in self._key_value_counts.items() if count]

    def activate_generation(self, generation: Generation) -> None:
        """Mark `generation` as active, and count its values.

        Call this periodically for an active one too, to count its new tokens.
        """
        request_id, value_count = generation.request_id, generation.value_count
        if request_id in self._idle:
            self._idle_value_count -= self._idle.pop(request_id)[2]
        self.active[request_id] = generation
        added_count = value_count - self._value_counts.get(request_id, 0)
        self._value_counts[request_id] = value_count
        self._key_value_counts[generation.record.request.api_key_id] += added_count

    def deactivate_generation(self, generation: Generation) -> None:
        self.remove_generation(generation.request_id)
        idle_since_s = get_boot_time_s()  # the request also expires during a suspension
        self._idle[generation.request_id] = generation, idle_since_s, generation.value_count
        self._idle_value_count += generation.value_count

    def remove_generation(self, request_id: str) -> None:
        if request_id in self._idle:
            self._idle_value_count -= self._idle.pop(request_id)[2]
        if generation := self.active.pop(request_id, None):
            key_id = generation.record.request.api_key_id
            self._key_value_counts[key_id] -= self._value_counts.pop(request_id)
            generation.close()

    def evict_idle_generations(self) -> None:
        oldest_s = get_boot_time_s() - self._idle_time_s
        while self._idle:
            request_id, (_, idle_since_s, _) = next(iter(self._idle.items()))
            if idle_since_s > oldest_s and self._idle_value_count <= IDLE_CACHE_VALUE_COUNT:
                break
            self.remove_generation(request_id)

    def check_memory(self, key_id: str) -> None:
        if self._key_value_counts[key_id] > MAX_KEY_VALUE_COUNT:
            raise PoolOverloadedError(
                f"the open requests of this API key hold over {MAX_KEY_VALUE_COUNT} tokens "
                "and log probabilities on this coordinator"
            )
