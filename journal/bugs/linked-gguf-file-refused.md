# `--model` refused a GGUF file in the Hugging Face cache

**Found by.** An independent tester (a model) of the operator's commands.

**Symptom.** The coordinator exited with "blobs/... is neither a checkpoint's directory nor a .gguf file".

**Cause.** The source's links were resolved to name its import, and the link's target has no suffix.

**Fix.** `resolve_source` keeps the last link if only that has the suffix. Other sources keep the names of their imports.

**Cost.** None.

**Test.** `test_gguf_file_may_be_a_link_to_a_blob` in `tests/coordinator/test_pool_model.py`.
