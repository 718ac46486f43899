"""Whether a model fits, judged by an exhaustive search."""

import random

import msgspec
import pytest

from layerpool.models.interface import LayerFile
from layerpool.planner.packing import (
    can_hold_model,
    count_max_tokens,
    count_missing_bytes,
    pack_layers,
)
from tests.planner.exhaustive import can_pack_exhaustively
from tests.planner.pools import create_manifest

pytestmark = pytest.mark.unit

TOKEN_COUNT = 8


def create_model(sizes):
    layers = tuple(LayerFile(size, "") for size in sizes)
    return msgspec.structs.replace(create_manifest(2), layers=layers, cache_bytes_per_token=1)


def draw_memory(generator, sizes, max_node_count):
    shares = [generator.uniform(0.2, 1) for _ in range(generator.randint(1, max_node_count))]
    total_bytes = (sum(sizes) + TOKEN_COUNT * len(sizes)) * generator.uniform(0.8, 1.4)
    return [int(total_bytes * share / sum(shares)) for share in shares]


def draw_small_pools(size_count):
    generator = random.Random(size_count)
    for _ in range(150):
        choices = [generator.randint(80, 160) for _ in range(size_count)]
        sizes = generator.choices(choices, k=generator.randint(0, 8))
        sizes = [generator.randint(80, 600), *sizes, generator.randint(80, 600)]
        yield create_model(sizes), draw_memory(generator, sizes, 5)


def check_owners(manifest, memory_bytes, owners):
    free_bytes = list(memory_bytes)
    for layer, node in zip(manifest.layers, owners, strict=True):
        free_bytes[node] -= layer.size_bytes + TOKEN_COUNT
    assert min(free_bytes) >= 0


@pytest.mark.parametrize("size_count", [1, 2, 20])
def test_model_fits_exactly_if_some_assignment_does(size_count):
    for manifest, memory_bytes in draw_small_pools(size_count):
        owners = pack_layers(manifest, memory_bytes, TOKEN_COUNT)
        assert (owners is not None) == can_pack_exhaustively(manifest, memory_bytes, TOKEN_COUNT)
        if owners is not None:
            check_owners(manifest, memory_bytes, owners)
            max_count = count_max_tokens(manifest, memory_bytes)
            assert can_pack_exhaustively(manifest, memory_bytes, max_count)
            assert not can_pack_exhaustively(manifest, memory_bytes, max_count + 1)


@pytest.mark.parametrize("size_count", [1, 2])
def test_missing_bytes_are_sufficient_and_necessary(size_count):
    for manifest, memory_bytes in draw_small_pools(size_count):
        missing_bytes = count_missing_bytes(manifest, memory_bytes, TOKEN_COUNT)
        assert can_hold_model(manifest, [missing_bytes, *memory_bytes], TOKEN_COUNT)
        if missing_bytes:
            smaller_pool = [*memory_bytes, missing_bytes - 1]
            assert not can_pack_exhaustively(manifest, smaller_pool, TOKEN_COUNT)


def test_rounded_sizes_of_a_large_model_never_overcommit_a_node():
    generator = random.Random(0)
    for _ in range(20):
        sizes = [5000, *(generator.randint(900, 1300) for _ in range(78)), 5200]
        manifest, memory_bytes = create_model(sizes), draw_memory(generator, sizes, 24)
        missing_bytes = count_missing_bytes(manifest, memory_bytes, TOKEN_COUNT)
        memory_bytes += [missing_bytes + generator.randrange(2000)] * bool(missing_bytes)
        generator.shuffle(memory_bytes)
        check_owners(manifest, memory_bytes, pack_layers(manifest, memory_bytes, TOKEN_COUNT))


def test_pool_without_nodes_lacks_the_whole_model():
    assert count_missing_bytes(create_model([100] * 3), [], TOKEN_COUNT) == 3 * (100 + TOKEN_COUNT)
