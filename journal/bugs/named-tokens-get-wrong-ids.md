# Tokens that tokenizer.json lacks got other ids than in transformers

Found by an independent tester (a model), who compared 72 tokenizer variants with transformers 5.27.

**How it showed.** A new `pad_token` and `unk_token` had each other's ids. With `added_tokens.json`, the `eos_token` had the id of
another token. The `additional_special_tokens` of `special_tokens_map.json` were encoded as text.

**Cause.** New tokens were numbered in the order of the file's keys, and those two sources were not read.

**Fix.** The order is that of transformers: `added_tokens.json`, the seven standard names, other names, then the list. The imported
`tokenizer_config.json` is unchanged, so pools of earlier releases still recognize their checkpoint.

**Not followed.** `split_special_tokens`, and the default tokens that `Qwen2Tokenizer` adds to a vocabulary without `<|endoftext|>`,
which shift later ids. With that class, transformers also ignored `lstrip` and `rstrip` of a new named token.

**Test.** `test_new_tokens_get_the_ids_of_transformers` in `tests/models/llama/test_checkpoint_settings.py`.
