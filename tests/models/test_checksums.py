"""The checksums of a blob are those of the bytes that its digest has verified."""

import numpy as np
import pytest
from blake3 import blake3

from layerpool.models.checksums import (
    BlobChecksums,
    CorruptCacheError,
    CorruptWeightsError,
    RowRange,
    compute_short_checksums,
)
from layerpool.models.directory import open_model
from layerpool.models.interface import BLOCK_TOKEN_COUNT, BatchLayout
from layerpool.models.registry import create_backend
from layerpool.models.synthetic import SyntheticConfig, create_model
from layerpool.models.synthetic.backend import create_derived_layer
from layerpool.worker.host import DigestVerifier
from layerpool.worker.weights.download import MemorySink

ROW_RANGES = [
    RowRange(0, 3, 24, has_short_checksums=True),
    RowRange(80, 2, 34),
    RowRange(152, 1, 4),
]
CONTENT = np.random.default_rng(0).integers(0, 256, 160, np.uint8)
ROW_OFFSETS = [*range(72), *range(80, 148), *range(152, 156)]


def create_sink():
    verifier = DigestVerifier(blake3(CONTENT.data).hexdigest())
    return MemorySink(np.zeros_like(CONTENT), BlobChecksums(ROW_RANGES), verifier)


def check_rows(sink):
    for rows in sink.checksums.split_blob(sink.weights):
        rows.check_rows()


@pytest.mark.parametrize("chunk_bytes", [1, 7, 50, 160])
def test_chunks_in_any_order_give_checksums_that_detect_each_flipped_bit(chunk_bytes):
    sink = create_sink()
    for offset in np.random.default_rng(1).permutation(range(0, len(CONTENT), chunk_bytes)):
        sink.write_range(int(offset), CONTENT[offset : offset + chunk_bytes])
    assert sink.finish()
    check_rows(sink)
    for offset in ROW_OFFSETS:
        for bit_index in range(8):
            sink.weights[offset] ^= 1 << bit_index
            with pytest.raises(CorruptWeightsError):
                check_rows(sink)
            sink.weights[offset] ^= 1 << bit_index


@pytest.mark.parametrize("split_offset", [1, 24, 30, 75, 100, 153, 159])
def test_flip_during_a_download_fails_the_digest_or_the_checksum(split_offset):
    for offset in (offset for offset in ROW_OFFSETS if offset < split_offset):
        sink = create_sink()
        sink.write_range(0, CONTENT[:split_offset])
        sink.weights[offset] ^= 1
        sink.write_range(split_offset, CONTENT[split_offset:])
        if sink.finish():
            with pytest.raises(CorruptWeightsError):
                check_rows(sink)


def test_synthetic_layer_computes_nothing_from_a_changed_row(tmp_path):
    create_model(tmp_path, SyntheticConfig(1, 1024, 16, 1024))  # one row
    model = open_model(tmp_path)
    backend, weights = create_backend(model.manifest, 1), model.map_weights(0).copy()
    layer = backend.load_layer(0, weights, model.verify_layer(backend, 0))
    activations = layer.embed(np.array([5]))
    layout = BatchLayout(np.array([0]), np.array([1]), np.zeros((1, 1), np.int32))
    cache = np.zeros((BLOCK_TOKEN_COUNT, 16), np.uint8)
    weights[-1] ^= 0x80
    with pytest.raises(CorruptWeightsError):
        layer.embed(np.array([5]))
    with pytest.raises(CorruptWeightsError):
        layer.forward(activations, layout, cache)
    assert not cache.any()


@pytest.mark.parametrize("entry_bytes", [8, 21, 64])
def test_synthetic_layer_computes_nothing_from_a_changed_entry(entry_bytes):
    layer = create_derived_layer(SyntheticConfig(1, 1024, entry_bytes, 64), 0)
    tables = np.array([[1, 0]], np.int32)
    cache = np.zeros((2 * BLOCK_TOKEN_COUNT, entry_bytes), np.uint8)
    checksums = np.zeros(len(cache), np.uint32)

    def run_forward(start, token_count):
        layout = BatchLayout(np.array([start]), np.array([token_count]), tables)
        activations = layer.embed(np.arange(token_count))
        return layer.forward(activations, layout, cache, None, checksums).tobytes()

    run_forward(0, 40)
    expected, detection_count = run_forward(40, 1), 0
    for slot, offset in np.ndindex(cache.shape):
        cache[slot, offset] ^= 1 << offset % 8
        try:
            assert run_forward(40, 1) == expected  # the token does not read this byte
        except CorruptCacheError:
            detection_count += 1
        cache[slot, offset] ^= 1 << offset % 8
    assert detection_count >= entry_bytes + 19 * 8  # the previous entry, and the sweep


def test_opposite_flips_do_not_cancel_in_a_short_checksum():
    for bit_index in range(32):
        rows = np.eye(512, dtype=np.uint32) << bit_index  # each pair differs by two such flips
        assert len(np.unique(compute_short_checksums(rows.view(np.uint8)))) == len(rows)
