"""An oracle for whether a model fits, which shares no code with the planner."""

import functools


def can_pack_exhaustively(manifest, memory_bytes, token_count):
    """Try every node for every layer."""
    cache_bytes = token_count * manifest.cache_bytes_per_token
    sizes = sorted((layer.size_bytes + cache_bytes for layer in manifest.layers), reverse=True)

    @functools.cache
    def can_pack(index, free_bytes):
        if sum(free // sizes[-1] for free in free_bytes) < len(sizes) - index:
            return False
        return index == len(sizes) or any(
            can_pack(
                index + 1,
                tuple(sorted((*free_bytes[:node], free - sizes[index], *free_bytes[node + 1 :]))),
            )
            for node, free in enumerate(free_bytes)
            if free >= sizes[index]
        )

    return can_pack(0, tuple(sorted(memory_bytes)))
