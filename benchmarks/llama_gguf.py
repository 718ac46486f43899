"""Write a SmolLM2 checkpoint as a GGUF file with the same BF16 weights, for llama.cpp.

Example: python benchmarks/llama_gguf.py HuggingFaceTB/SmolLM2-1.7B-Instruct smollm2.gguf

conda-forge's llama.cpp package contains no converter.
"""

import argparse
import json
from pathlib import Path

import gguf
import numpy as np
from huggingface_hub import hf_hub_download

HEADER_LENGTH_BYTES = 8


def iterate_tensors(path):
    """Yield each tensor's name and its BF16 values as uint16."""
    data = np.memmap(path, np.uint8, "r")
    header_end = HEADER_LENGTH_BYTES + int(data[:HEADER_LENGTH_BYTES].view("<u8")[0])
    header = json.loads(data[HEADER_LENGTH_BYTES:header_end].tobytes())
    header.pop("__metadata__", None)
    for name, entry in header.items():
        if entry["dtype"] != "BF16":
            raise SystemExit(f"{name} has dtype {entry['dtype']}; expected BF16")
        start, end = entry["data_offsets"]
        yield name, data[header_end + start : header_end + end].view("<u2").reshape(entry["shape"])


def interleave_rotary_rows(matrix, head_count):
    """llama.cpp rotates adjacent rows of a head; transformers pairs the rows of its two halves."""
    halves = matrix.reshape(head_count, 2, -1, matrix.shape[1])
    return halves.swapaxes(1, 2).reshape(matrix.shape)


def add_config(writer, config):
    writer.add_block_count(config["num_hidden_layers"])
    writer.add_context_length(config["max_position_embeddings"])
    writer.add_embedding_length(config["hidden_size"])
    writer.add_feed_forward_length(config["intermediate_size"])
    writer.add_head_count(config["num_attention_heads"])
    writer.add_head_count_kv(config["num_key_value_heads"])
    writer.add_rope_freq_base(config["rope_theta"])
    writer.add_layer_norm_rms_eps(config["rms_norm_eps"])


def add_tokenizer(writer, tokenizer):
    vocabulary, merges = tokenizer["model"]["vocab"], tokenizer["model"]["merges"]
    tokens = sorted(vocabulary, key=vocabulary.get)
    special_tokens = {token["content"] for token in tokenizer["added_tokens"]}
    writer.add_tokenizer_model("gpt2")
    writer.add_tokenizer_pre("smollm")
    writer.add_token_list(tokens)
    writer.add_token_types(
        [gguf.TokenType.CONTROL if t in special_tokens else gguf.TokenType.NORMAL for t in tokens]
    )
    writer.add_token_merges([m if isinstance(m, str) else " ".join(m) for m in merges])
    writer.add_add_bos_token(False)


def add_tensors(writer, path, config):
    names = gguf.get_tensor_name_map(gguf.MODEL_ARCH.LLAMA, config["num_hidden_layers"])
    for source_name, tensor in iterate_tensors(path):
        name = names.get_name(source_name, try_suffixes=(".weight",))
        if name.endswith("attn_q.weight"):
            tensor = interleave_rotary_rows(tensor, config["num_attention_heads"])
        elif name.endswith("attn_k.weight"):
            tensor = interleave_rotary_rows(tensor, config["num_key_value_heads"])
        if tensor.ndim == 1:  # llama.cpp needs normalization weights in float32
            writer.add_tensor(name, (tensor.astype(np.uint32) << 16).view(np.float32))
        else:
            writer.add_tensor(name, tensor, raw_dtype=gguf.GGMLQuantizationType.BF16)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("checkpoint_name")
    parser.add_argument("output_path", type=Path)
    arguments = parser.parse_args()
    config_path, tokenizer_path, template_path, weights_path = (
        Path(hf_hub_download(arguments.checkpoint_name, name))
        for name in ("config.json", "tokenizer.json", "tokenizer_config.json", "model.safetensors")
    )
    config = json.loads(config_path.read_bytes())
    writer = gguf.GGUFWriter(arguments.output_path, "llama")
    writer.add_file_type(gguf.LlamaFileType.MOSTLY_BF16)
    add_config(writer, config)
    writer.add_bos_token_id(config["bos_token_id"])
    writer.add_eos_token_id(config["eos_token_id"])
    add_tokenizer(writer, json.loads(tokenizer_path.read_bytes()))
    writer.add_chat_template(json.loads(template_path.read_bytes())["chat_template"])
    add_tensors(writer, weights_path, config)
    writer.write_header_to_file()
    writer.write_kv_data_to_file()
    writer.write_tensors_to_file()
    writer.close()


if __name__ == "__main__":
    main()
