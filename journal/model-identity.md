# Which model a pool serves

## Problem

A coordinator keyed its import by the path of `--model`, so it served the old weights after the files were
replaced. The model's digest omitted the tokenizer and the chat template, so two coordinators could encode one
chat differently. Each file of a download resolved `main` again, and an offline import failed on the first
optional file, because "not cached" and "does not exist" looked alike.

## Decisions

- **A second digest.** Policies and stored requests of 0.1.0 hold the model's digest. Adding the tokenizer to it
  would have needed a migration of both, and a coordinator that joins an upgraded pool would have computed
  another value. So that digest is unchanged, and a test pins it. The tokenizer's digest is computed from the
  model directory's files, parsed, so old imports have one and a byte order mark or CRLF does not change it.
- **New settings are omitted at their defaults**, since the digest covers the encoded config. An import of
  SmolLM2-135M differs from that of 0.1.0 only by the manifest's `revision`.
- **The tokenizer's end tokens belong to the request**, not to the manifest, whose end tokens are in the digest.
  A stored request therefore resumes as it began, and old imports gain the fix without a new import.
- **Compare before importing again.** Sizes, modification times and change times decide whether to look. The
  comparison then converts and hashes without writing, and stops at the first difference. Importing anew
  would have needed a second 141 GB for an unchanged 70B model, at the upgrade and after each `chmod`.
- **An import is never renamed or deleted.** My first version swapped the new directory into the old one's
  name. But `change-model` imports while the coordinator runs, and that process reads layers, and even the
  tokenizer, lazily from its path. The previous import may also be the only copy of those weights.
- **A name stays at its first commit.** Following the branch would stop a pool at any restart after the
  publisher's next push, and would need the network at each start.
- **One listing of the repository** says which files exist and how large they are. Tensor headers are read by
  range requests, so an unsupported checkpoint or a small disk is refused before the download.
- **A sliding window limits the context** instead of getting a kernel. Full attention is exact up to the window's
  length, and of the supported families mainly Mistral 7B v0.1 uses one (4,096 tokens).

## Checks

Qwen3-0.6B, Qwen2.5-0.5B-Instruct and a published GGUF file of SmolLM2 could not be downloaded (403), and no Mistral
checkpoint is small. Generated checkpoints of each family agree with transformers 5.27 within 0.003.

The GGUF reader and its tests share my understanding of the format, so I also compared with llama.cpp: generated
Llama, Qwen2 and Qwen3 files gave the same 20 greedy tokens, and each of the five byte-level pre-tokenizers the
same 52,000 token ids on SmolLM2's vocabulary. Merges derived from SentencePiece scores gave the 58,332 ids of the
sentencepiece package on a vocabulary of 3,000 pieces. No published Llama 3, Qwen or Mistral vocabulary was run.
