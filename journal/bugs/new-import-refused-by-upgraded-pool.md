# An upgraded pool refused its own checkpoint

Found by an independent tester (a model) of the fix that applies `tokenizer_config.json`. No release had it.

| How it showed | Cause | Fix |
| --- | --- | --- |
| A backup of 0.3.0 did not start on an empty disk, and no coordinator could join: "--model has another tokenizer". | A new import applies settings that the pool's import ignored, so its digest differs. | A coordinator's import keeps `tokenizer.original.json`, and offers that digest too. If the pool has it, the file replaces `tokenizer.json`. |
| After a `touch` of its checkpoint, a pool with a conflicting `added_tokens_decoder` did not start. | The comparison with the import applied the settings first, which refuses them. | It compares the unchanged file first. |

Replacing the file, instead of selecting it in memory, keeps `layerpool reference` and all coordinators equal.

**Limits.** A checkpoint that is now refused cannot be imported again, and `layerpool model import` always applies the settings.
For those, copy the earlier import, or run `change-model`.

**Tests.** `test_new_import_serves_a_pool_that_ignored_the_config` in `tests/coordinator/test_model_files.py`, and
`test_import_that_ignored_the_config_stays_current` in `tests/models/llama/test_checkpoint_settings.py`.
