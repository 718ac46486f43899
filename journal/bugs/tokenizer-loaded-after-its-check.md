# A coordinator answered with a tokenizer that it had never checked

Found by an independent tester (a model) of the operator's tools.

**How it showed.** The operator edited the chat template in the model's directory, to run `change-model` afterwards. A
coordinator without a request since its start then sent other tokens than the reference and its peers.

**Cause.** The digest was computed at the start, the tokenizer at the first request and the template later still, each from
its own read of the files. The sampler process read them, and the manifest, once more.

**Fix.** Opening a model reads these files once, and everything derives from those bytes. The sampler process gets them from
its coordinator. `test_request_fails_if_the_process_keeps_ending` had made that process exit by editing a file; it now
sends it an invalid first frame.

**Cost.** A coordinator keeps the files' bytes in memory.

**Test.** `test_coordinator_serves_the_tokenizer_files_that_it_started_with` in `tests/coordinator/test_model_files.py`.
