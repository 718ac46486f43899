"""The rule that decides whether a request runs, waits for memory, or fails."""

from __future__ import annotations

from typing import NamedTuple


class ContextLimits(NamedTuple):
    """The longest request, in prompt and output tokens, whose cache one pipeline holds."""

    present_count: int | None = None  # None while no pipeline serves
    possible_count: int = 0  # with every known desktop on, and without temporary caps
    is_settled: bool = False  # no desktop has just joined, so no more are expected

    def has_room_for(self, token_count: int) -> bool:
        return self.present_count is not None and token_count <= self.present_count

    def lacks_room_for(self, token_count: int) -> bool:
        return self.present_count is not None and token_count > self.present_count

    def explain_permanent_shortage(self, token_count: int) -> str | None:
        """Return None unless no wait can give a request of `token_count` tokens its cache."""
        if (
            self.is_settled
            and self.lacks_room_for(token_count)
            and token_count > self.possible_count
        ):
            return (
                f"the request has {token_count} tokens, "
                f"but the pool's memory holds the cache of {self.possible_count}"
            )
        return None
