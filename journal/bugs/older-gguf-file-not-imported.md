# A replaced GGUF file kept its previous settings

Found by an independent tester (a model) of the fix in import-not-found-again.md. No release had it.

**How it showed.** A renamed directory put a file with the same weights and another context length at the model's path. The
restarted pool served the previous length, without a warning.

**Cause.** Any file older than the import counted as unchanged, and renaming a directory leaves its files' times.

**Fix.** An import records the file's own size and times in `source-file.v1.stamp`. Only an earlier release's import, which
lacks that stamp until its first comparison, is still judged by age.

**Test.** `test_gguf_file_that_an_older_one_replaces_is_imported_again` in `tests/coordinator/test_model_files.py`.
