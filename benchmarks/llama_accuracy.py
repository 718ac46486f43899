"""Compare logits and perplexity with Hugging Face transformers in float32.

torch stays in an environment of its own, so there are two steps:

    TORCH_ENVIRONMENT/bin/python benchmarks/llama_accuracy.py record CHECKPOINT expected.npz
    python benchmarks/llama_accuracy.py compare MODEL_DIRECTORY expected.npz

Each line of llama_accuracy.txt is a prompt, every second one through the chat template. The whole
text is the last prompt, and gives the perplexity. All logits at all positions are compared.
"""

import argparse
import json
from pathlib import Path

import numpy as np

# For unquantized weights and the default input_type F32. Nearly all of the error comes from the
# float16 cache.
MAX_LOGIT_ERROR = 0.15
MAX_MEAN_LOGIT_ERROR = 0.005
MAX_RELATIVE_PERPLEXITY_ERROR = 0.005
MAX_QUANTIZED_PERPLEXITY_ERRORS = {"Q8_0": 0.005, "Q4_0": 0.08, "Q4_K": 0.08, "Q4_8": 0.08}


def list_prompts():
    text = Path(__file__).with_suffix(".txt").read_text("utf-8")
    lines = filter(None, text.splitlines())
    prompts = [
        [{"role": "user", "content": line}] if i % 2 else line for i, line in enumerate(lines)
    ]
    return [*prompts, text]


def record_expected_logits(checkpoint, output_path):
    import torch
    from transformers import AutoModelForCausalLM, AutoTokenizer

    tokenizer = AutoTokenizer.from_pretrained(checkpoint)
    model = AutoModelForCausalLM.from_pretrained(checkpoint, dtype=torch.float32)
    arrays = {}
    for index, prompt in enumerate(list_prompts()):
        if isinstance(prompt, str):
            token_ids = tokenizer.encode(prompt)
        else:
            token_ids = tokenizer.apply_chat_template(prompt, add_generation_prompt=True)[
                "input_ids"
            ]
        arrays[f"token_ids_{index}"] = token_ids
        with torch.inference_mode():
            arrays[f"logits_{index}"] = model(torch.tensor([token_ids])).logits[0].numpy()
    np.savez(output_path, **arrays)


def compute_logits(layers, cache_bytes_per_token, token_ids):
    from layerpool.models.interface import BLOCK_TOKEN_COUNT, BatchLayout

    blocks = np.arange(-(-len(token_ids) // BLOCK_TOKEN_COUNT), dtype=np.int32)
    layout = BatchLayout(np.array([0]), np.array([len(token_ids)]), blocks[None])
    cache = np.zeros((len(blocks) * BLOCK_TOKEN_COUNT, cache_bytes_per_token), np.uint8)
    activations = layers[0].embed(np.array(token_ids))
    for layer in layers:
        activations = layer.forward(activations, layout, cache)
    return layers[-1].compute_logits(activations)


def compute_perplexity(logits, token_ids):
    logits = logits[:-1].astype(np.float64)
    losses = np.log(np.exp(logits).sum(axis=1)) - logits[np.arange(len(logits)), token_ids[1:]]
    return float(np.exp(losses.mean()))


def compute_divergences(actual, expected):
    actual, expected = (x - x.max(axis=1, keepdims=True) for x in (actual, expected))
    actual, expected = (
        x - np.log(np.exp(x).sum(axis=1, keepdims=True)) for x in (actual, expected)
    )
    return (np.exp(expected) * (expected - actual)).sum(axis=1)


def compare_logits(model_directory, expected_path, thread_count):
    from layerpool.models.directory import open_model
    from layerpool.models.llama import create_backend

    model = open_model(model_directory)
    manifest, tokenizer = model.manifest, model.tokenizer
    backend = create_backend(manifest, thread_count)
    layers = [model.load_layer(backend, i) for i in range(manifest.layer_count)]
    arrays = np.load(expected_path)
    max_errors, mean_errors, greedy_matches, divergences = [], [], [], []
    for index, prompt in enumerate(list_prompts()):
        encode_prompt = tokenizer.encode if isinstance(prompt, str) else tokenizer.encode_chat
        token_ids = encode_prompt(prompt)
        if token_ids != arrays[f"token_ids_{index}"].tolist():
            raise SystemExit(f"the token ids of prompt {index} differ from those of transformers")
        actual = compute_logits(layers, manifest.cache_bytes_per_token, token_ids)
        expected = arrays[f"logits_{index}"]
        errors = np.abs(actual - expected)
        max_errors.extend(errors.max(axis=1))
        mean_errors.extend(errors.mean(axis=1))
        divergences.extend(compute_divergences(actual, expected))
        greedy_matches.extend(actual.argmax(axis=1) == expected.argmax(axis=1))
    report = {
        "prompt_count": index + 1,
        "position_count": len(max_errors),
        "max_logit_error": float(np.max(max_errors)),
        "mean_logit_error": float(np.mean(mean_errors)),
        "mean_kl_divergence": float(np.mean(divergences)),
        "greedy_mismatch_count": len(greedy_matches) - int(np.sum(greedy_matches)),
        "text_token_count": len(token_ids),
        "perplexity": compute_perplexity(actual, token_ids),
        "expected_perplexity": compute_perplexity(expected, token_ids),
    }
    print(json.dumps(report))
    perplexity_error = abs(report["perplexity"] / report["expected_perplexity"] - 1)
    if tolerance := MAX_QUANTIZED_PERPLEXITY_ERRORS.get(backend.config.weight_type):
        is_accurate = perplexity_error <= tolerance
    else:
        is_accurate = (
            report["max_logit_error"] <= MAX_LOGIT_ERROR
            and report["mean_logit_error"] <= MAX_MEAN_LOGIT_ERROR
            and perplexity_error <= MAX_RELATIVE_PERPLEXITY_ERROR
        )
    if not is_accurate:
        raise SystemExit("an error exceeds its tolerance")


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("step", choices=["record", "compare"])
    parser.add_argument("model", help="the checkpoint for record, the model directory for compare")
    parser.add_argument("expected_path", type=Path)
    parser.add_argument("--threads", type=int, default=4)
    arguments = parser.parse_args()
    if arguments.step == "record":
        record_expected_logits(arguments.model, arguments.expected_path)
    else:
        compare_logits(Path(arguments.model), arguments.expected_path, arguments.threads)


if __name__ == "__main__":
    main()
