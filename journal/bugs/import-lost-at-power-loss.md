# A power loss after an import kept the pool down

Found by an independent tester (a model) of the operator's tools, on a file system that dropped unsynced writes.

**How it showed.** The import's `manifest.json` was empty, and neither a restart nor `change-model` got past it.

**Cause.** The layers were synced, but neither the manifest nor any directory.

**Fix.** `write_manifest` syncs all files of a model, then the manifest, then the directories, for synthetic models too. A
coordinator repeats an import whose manifest is empty.

**Tests.** `test_import_is_durable_and_its_manifest_comes_last` and `test_import_with_an_empty_manifest_is_repeated` in
`tests/coordinator/test_model_files.py`.
