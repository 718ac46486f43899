"""A published checkpoint, imported by its Hugging Face name."""

import shutil

import pytest

from layerpool.models.directory import open_model
from layerpool.models.llama import import_checkpoint
from layerpool.models.llama.kernels import INSTRUCTION_SET_VARIABLE, list_instruction_sets
from layerpool.models.reference import generate_reference, verify_streams
from tests.models.llama.checkpoints import assert_identical, run_sequences

pytestmark = pytest.mark.multiprocess

# A change of this digest means that the arithmetic changed: add one of config.FORMAT_VERSIONS.
KNOWN_ANSWER = "35c37717e4e24463836adcfff44f44f65663fdb70b084ce8e5e041efe2632de0"
# Pools and requests of 0.1.0 store this digest.
MODEL_DIGEST = "3b2ea40b508e388ff4ba8cee1b3c5f2fa321db9ec2053f6776f466835fb58e68"


@pytest.fixture(scope="module")
def model(tmp_path_factory):
    directory = tmp_path_factory.mktemp("smollm")
    import_checkpoint("HuggingFaceTB/SmolLM2-135M-Instruct", directory)
    yield open_model(directory)
    shutil.rmtree(directory)


def test_manifest_describes_checkpoint(model):
    manifest = model.manifest
    assert (manifest.layer_count, manifest.end_token_ids) == (30, (2,))
    assert (manifest.activation_bytes, manifest.cache_bytes_per_token) == (2304, 768)
    assert (manifest.known_answer, manifest.digest) == (KNOWN_ANSWER, MODEL_DIGEST)


def test_chat_answer_is_correct_and_ends_with_end_token(model):
    messages = [{"role": "user", "content": "What is the capital of France?"}]
    request = {"prompt": model.tokenizer.encode_chat(messages), "max_tokens": 100, "temperature": 0}
    [token_ids] = generate_reference(model.path, [request])
    assert "Paris" in "".join(map(model.tokenizer.create_detokenizer().decode_next, token_ids))
    assert token_ids[-1] == 2


def test_sampled_decode_equals_prefill(model):
    requests = [
        {"prompt": "Once upon a time", "max_tokens": 40, "seed": seed, "top_p": 0.9}
        for seed in range(3)
    ]
    outputs = generate_reference(model.path, requests)
    assert outputs[0] != outputs[1]
    streams = [request | {"token_ids": ids} for request, ids in zip(requests, outputs, strict=True)]
    assert verify_streams(model.path, streams, 2) == [None] * 3


@pytest.mark.parametrize("instruction_set", list_instruction_sets())
def test_bits_do_not_depend_on_chunks_or_instruction_set(model, instruction_set, monkeypatch):
    texts = ["The ferry left the harbour at six in the morning, before sunrise.", "def main():"]
    sequences = [model.tokenizer.encode(text) for text in texts]
    expected = run_sequences(model.path, sequences)
    monkeypatch.setenv(INSTRUCTION_SET_VARIABLE, instruction_set)
    assert_identical(run_sequences(model.path, sequences, 3, max_chunk_size=5), expected)
