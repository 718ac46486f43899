"""A prompt owner without a replica must pull each reused prefix."""

from layerpool.protocol.plans import get_owners
from tests.planner.pools import Pool

LAYER_COUNT = 24


def count_uncached_prompt_layers(pool):
    owners = get_owners(pool.routes.prompt)
    assert len(owners) == LAYER_COUNT
    return sum(layer not in pool.nodes[name].cached for layer, name in owners.items())


def test_prompt_owners_get_the_second_copies_once_prefixes_are_reused():
    pool = Pool([(1, 32), (0.9, 32), (0.5, 32), (0.4, 32), (0.4, 32)] * 2, LAYER_COUNT, 12).run(60)
    assert count_uncached_prompt_layers(pool) > LAYER_COUNT / 4
    pool.reused_ratio = 0.9
    assert count_uncached_prompt_layers(pool.run(200)) == 0
