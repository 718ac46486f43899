"""Which experts a microbatch reads, and the checks of a mixture of experts' checkpoint."""

import numpy as np
import pytest

from layerpool.models.checksums import CorruptWeightsError
from layerpool.models.files import ModelError
from layerpool.models.interface import BLOCK_TOKEN_COUNT, BatchLayout
from layerpool.models.llama import import_checkpoint
from layerpool.models.llama import layer as layer_module
from layerpool.models.llama.blobs import list_sections
from tests.known_issues import expect_failure
from tests.models.llama.checkpoints import (
    QWEN_EXPERT_SETTINGS,
    assert_identical,
    generate_tensors,
    run_sequences,
    write_checkpoint,
)
from tests.models.llama.test_checksums import LoadedLayer

SETTINGS = QWEN_EXPERT_SETTINGS | {"num_hidden_layers": 1}
EXPERT_COUNT, ACTIVE_COUNT = SETTINGS["num_experts"], SETTINGS["num_experts_per_tok"]


def import_model(directory, settings=SETTINGS, tensors=None, quantization=None):
    source = write_checkpoint(directory / "source", settings, tensors or generate_tensors(SETTINGS))
    import_checkpoint(source, directory / "model", quantization=quantization)
    return directory / "model"


def run_forward(loaded, activations):
    layout = BatchLayout(np.array([0]), np.array([len(activations)]), np.zeros((1, 1), np.int32))
    cache = np.zeros((BLOCK_TOKEN_COUNT, loaded.backend.config.cache_bytes_per_token), np.uint8)
    return loaded.layer.forward(activations, layout, cache).tobytes()


def list_checked_experts(loaded, activations, section_name):
    """Flip a bit in each expert. That must be detected, or have no effect."""
    names = [section.name for section in list_sections(loaded.backend.config, 0)]
    rows = loaded.checksums.split_blob(loaded.weights)[names.index(section_name)]
    expected, indexes = run_forward(loaded, activations), []
    for index, weights in enumerate(rows.data.reshape(EXPERT_COUNT, -1)):
        weights[-1] ^= 0x40
        try:
            assert run_forward(loaded, activations) == expected
        except CorruptWeightsError:
            indexes.append(index)
        weights[-1] ^= 0x40
    return indexes


@pytest.mark.parametrize("quantization", [None, "int8", "int4"])
def test_exactly_the_selected_experts_are_read_and_checked(tmp_path, quantization):
    loaded = LoadedLayer(import_model(tmp_path, quantization=quantization))
    activations = loaded.layer.embed(np.array([7]))
    indexes = list_checked_experts(loaded, activations, "expert_gate")
    assert len(indexes) == ACTIVE_COUNT
    for name in ("expert_up", "expert_down"):
        assert list_checked_experts(loaded, activations, name) == indexes


def test_equal_probabilities_select_the_lowest_indexes(tmp_path):
    tensors = generate_tensors(SETTINGS)
    tensors["model.layers.0.mlp.gate.weight"] *= 0
    loaded = LoadedLayer(import_model(tmp_path, tensors=tensors))
    activations = loaded.layer.embed(np.arange(20))
    assert list_checked_experts(loaded, activations, "expert_down") == list(range(ACTIVE_COUNT))


def test_nan_selects_valid_experts_and_changes_no_earlier_token(tmp_path):
    loaded = LoadedLayer(import_model(tmp_path))
    activations = loaded.layer.embed(np.arange(20))
    expected = run_forward(loaded, activations[:-1])
    activations[-1] = 0xFF
    assert run_forward(loaded, activations).startswith(expected)


@pytest.mark.parametrize("max_buffer_bytes", [1, 30_000, 200_000])
def test_buffer_size_changes_no_bit(tmp_path, monkeypatch, max_buffer_bytes):
    model_path, sequences = import_model(tmp_path), [np.arange(100), np.arange(50, 0, -1)]
    expected = run_sequences(model_path, sequences)
    monkeypatch.setattr(layer_module, "MAX_BUFFER_BYTES", max_buffer_bytes)
    assert_identical(run_sequences(model_path, sequences, 3), expected)


@pytest.mark.parametrize(
    ("overrides", "message"),
    [
        ({"num_experts": 19}, r"mlp\.experts\.18\.\w+\.weight is missing"),
        ({"num_experts": 17}, r"unsupported tensor .*experts\.17\."),
        ({"num_experts_per_tok": 19}, "num_experts_per_tok=19"),
        ({"moe_intermediate_size": 48}, "moe_intermediate_size=48"),
        ({"mlp_only_layers": [0]}, "mlp_only_layers"),
        ({"decoder_sparse_step": 2}, "decoder_sparse_step=2"),
    ],
)
def test_unsupported_setting_is_refused_by_name(tmp_path, overrides, message):
    with pytest.raises(ModelError, match=message):
        import_model(tmp_path, SETTINGS | overrides)


@expect_failure("the error names only an unsupported tensor")
def test_refusal_of_fused_experts_names_the_layout(tmp_path):
    tensors = generate_tensors(SETTINGS)
    names = [f"model.layers.0.mlp.experts.{i}.down_proj.weight" for i in range(EXPERT_COUNT)]
    tensors["model.layers.0.mlp.experts.down_proj"] = np.stack([tensors.pop(x) for x in names])
    with pytest.raises(ModelError) as error:
        import_model(tmp_path, tensors=tensors)
    assert "fused" in str(error.value).replace(str(tmp_path), "")
