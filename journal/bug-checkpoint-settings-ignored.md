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

**Tests.** `tests/models/llama/test_checkpoint_settings.py`.
