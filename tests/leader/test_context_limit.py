from layerpool.leader.context_limit import ContextLimit
from layerpool.models.interface import LayerFile, ModelManifest
from layerpool.scheduler.admission import OVERSIZED_TIMEOUT_S

MANIFEST = ModelManifest(
    name="model",
    backend="fake",
    digest="",
    layers=(LayerFile(1000, ""),) * 4,
    activation_bytes=1,
    cache_bytes_per_token=1,
    max_context_tokens=8192,
    vocabulary_size=1,
    end_token_ids=(),
    known_answer="",
    config={},
)


def test_limit_is_the_whole_blocks_of_the_best_partition():
    limit = ContextLimit(MANIFEST)
    limit.set_memory(0, [4100, 12_300])  # one layer and three, with 3,100 entries each
    assert limit.token_count == 3072
    limit.set_memory(0, [2 * 9192, 2 * 9192])
    assert limit.token_count is None


def test_admitted_requests_get_the_timeout_after_each_change_of_memory():
    limit = ContextLimit(MANIFEST)
    limit.set_memory(0, [20_000])
    limit.set_memory(OVERSIZED_TIMEOUT_S, [20_000])
    assert limit.get_stable_token_count(OVERSIZED_TIMEOUT_S) == 4000
    limit.set_memory(100, [16_000])
    assert limit.get_stable_token_count(99 + OVERSIZED_TIMEOUT_S) is None
    assert limit.get_stable_token_count(100 + OVERSIZED_TIMEOUT_S) == 2976
    limit.set_memory(200, None)
    assert limit.get_stable_token_count(300) is None
