# Settings of a checkpoint were ignored

Found by an independent tester (a model) of checkpoints and schemas.

**How it showed.** An end token that only `added_tokens_decoder` defined was split into text, and answers ran past it. With
`legacy: false`, prompts had a space after each special token. `is_causal: false` imported as a causal model, and
`use_sliding_window: false` removed a Mistral's window.

**Cause.** The import copied `tokenizer.json` unchanged, and knew neither attention setting.

**Fix.** The import applies `tokenizer_config.json` to `tokenizer.json`, refuses `is_causal: false`, and keeps Mistral's window.
The first guess was that `legacy` always applies. A comparison of 46 combinations of model type, tokenizer class and setting
with transformers 5.27 showed that it depends on the class, and that Mistral follows `tokenizer.json` whatever the class.

Applying the settings when a model is loaded would have corrected existing pools too. But new tokens change grammars' masks,
so a stored request could resume with other tokens. A pool therefore keeps its import until `change-model`.

A second tester (a model) found three more by reading: `split_special_tokens`, a class's default special tokens, and the names in an
`extra_special_tokens` object, which are variables of the template. Of 184 generated combinations, 128 differed from transformers
5.27 in a prompt's ids or the end token; now none does. The import adds these to its `tokenizer_config.json`, and keeps the
earlier form as `tokenizer_config.original.json` for existing pools.

transformers 5 also replaces the normalizer and the pre-tokenizer of the classes `GPT2Tokenizer` and `Qwen2Tokenizer`. The import does
not follow that, because it discards settings of the checkpoint, such as SmolLM2's splitting of digits.

**Tests.** `tests/models/llama/test_checkpoint_settings.py`.
