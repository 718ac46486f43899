# An import of 0.3.0 kept a coordinator from following a model change

Found by an independent tester (a model) of the fix for upgraded pools. No release had it.

**How it showed.** An upgraded pool changed to another model, gained a coordinator, and was changed back from that one. The older
coordinators served nothing, and asked for a copy of the checkpoint that they already had.

**Cause.** The new coordinator's import applied `tokenizer_config.json`. The others' imports did not, but count as current, so that
upgraded pools start.

**Fix.** If its import has the pool's weights and another tokenizer, a coordinator imports the source again, under `models/second`.

**Cost.** The disk space of that import, also if the checkpoint on this machine really has another tokenizer.

**Test.** `test_import_that_ignored_the_config_does_not_block_a_model_change` in `tests/coordinator/test_model_files.py`.
