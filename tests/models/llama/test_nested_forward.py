"""Forward passes that run inside the callback of another."""

import gc
import weakref
from unittest import mock

import numpy as np
import pytest

from layerpool.models.directory import open_model
from layerpool.models.interface import BLOCK_TOKEN_COUNT, BatchLayout
from layerpool.models.llama import create_backend, import_checkpoint, kernels
from tests.models.llama.checkpoints import (
    QUANTIZABLE_SETTINGS,
    QWEN_EXPERT_SETTINGS,
    generate_tensors,
    select_architecture,
    write_checkpoint,
)


@pytest.fixture(
    scope="module",
    params=[
        (False, "F32", None),
        (False, "BF16", None),
        (False, "F32", "int4"),
        (True, "F32", "int4"),
    ],
    ids=str,
)
def model(request, tmp_path_factory):
    has_experts, *options = request.param
    settings = QUANTIZABLE_SETTINGS | select_architecture("Qwen3")
    settings |= QWEN_EXPERT_SETTINGS if has_experts else {}
    directory = tmp_path_factory.mktemp("preemption")
    source = write_checkpoint(directory / "checkpoint", settings, generate_tensors(settings))
    import_checkpoint(source, directory / "model", *options)
    return open_model(directory / "model")


@pytest.fixture(params=[1, 3])
def run_forward(request, model, monkeypatch):
    """The parameter is the thread count. The kernels call back after every task."""
    monkeypatch.setattr(kernels, "YIELD_INTERVAL_S", 0)
    backend = create_backend(model.manifest, request.param)
    layers = [model.load_layer(backend, index) for index in range(2)]

    def run_layer(layer_index, token_count, yield_thread=None):
        tables = np.arange(16, dtype=np.int32)[None, ::2]  # the decoder must keep its copy alive
        layout = BatchLayout(np.array([0]), np.array([token_count]), tables)
        cache = np.zeros((16 * BLOCK_TOKEN_COUNT, model.manifest.cache_bytes_per_token), np.uint8)
        inputs = layers[0].embed(np.arange(token_count, 0, -1))
        outputs = layers[layer_index].forward(inputs, layout, cache, yield_thread)
        return outputs.tobytes() + cache.tobytes()

    return run_layer


@pytest.mark.parametrize("token_count", [1, 200])
def test_nested_passes_change_no_bit(run_forward, token_count):
    nested_cases = [(0, 1), (1, 40), (0, 230)]
    expected = {case: run_forward(*case) for case in nested_cases}
    matches = []

    def run_nested_pass():
        case = nested_cases[len(matches) % len(nested_cases)]
        yield_thread = None if matches else lambda: run_forward(1, 2)
        matches.append(run_forward(*case, yield_thread) == expected[case])

    assert run_forward(0, token_count, run_nested_pass) == run_forward(0, token_count)
    assert len(matches) >= 14  # one for each parallel loop
    assert all(matches)


def test_exception_of_the_callback_reaches_the_caller(run_forward):
    expected, yield_thread = run_forward(0, 50), mock.Mock(side_effect=KeyError("callback"))
    with pytest.raises(KeyError, match="callback"):
        run_forward(0, 50, yield_thread)
    assert run_forward(0, 50) == expected
    assert yield_thread.call_count == 1


def test_callback_is_released_without_garbage_collection(run_forward):
    def yield_thread():
        pass

    reference = weakref.ref(yield_thread)
    gc.disable()
    try:
        run_forward(0, 1, yield_thread)
        del yield_thread
        assert reference() is None
    finally:
        gc.enable()
