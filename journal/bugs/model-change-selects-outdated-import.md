# change-model selected an import without the checkpoint's tokenizer settings

**Found by.** An independent tester (a model) of clients and checkpoints.

**Symptom.** After an upgrade, naming the checkpoint returned a pool to the tokenizer of 0.3.0. A new
`added_tokens.json` was ignored.

**Cause.** An import without those settings counts as current, so that existing pools start. The command used
the same rule.

**Fix.** For a checkpoint directory, the command accepts only an import with today's tokenizer files, and
otherwise makes a new one.

**Cost and limits.** The disk space of that import. A Hugging Face name and a GGUF file keep their first
import.

**Test.** `test_model_change_selects_an_import_with_all_settings`.
