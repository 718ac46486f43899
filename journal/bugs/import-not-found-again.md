# A restarted coordinator did not recognize its import

Both cases were found by an independent tester (a model) of the operator's tools.

| How it showed | Cause | Fix |
| --- | --- | --- |
| With the checkpoint gone, `--model` as a relative path, a link, or with a trailing slash made the coordinator exit. | The import's key was the resolved path only while that existed. | An import under the resolved path counts too. |
| An upgraded GGUF pool stopped starting once another file appeared beside its model. | The sibling changed the source's stamp, and the import was compared with what this release would derive. | If the file itself is older than the import, only the weights are compared. |

A `chmod` of the GGUF file itself cannot be told from an edit. The log then names the previous import.

**Tests.** `test_import_serves_without_its_checkpoint` and `test_gguf_import_of_an_earlier_release_survives_a_new_sibling` in
`tests/coordinator/test_model_files.py`.
