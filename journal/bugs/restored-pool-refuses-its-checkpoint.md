# A restored pool of 0.3.0 refused its own checkpoint

**Found by.** An independent tester (a model) of the operator's tools. No release had it.

**Symptom.** The coordinator exited with "added_tokens_decoder gives ... the id 263". The upgraded pool had served that
checkpoint from its old import.

**Cause.** A restore needs a new import, which applied `tokenizer_config.json` and failed before the pool's policy could select
the original tokenizer.

**Fix.** If those settings are refused, a coordinator of an existing pool imports `tokenizer.json` unchanged. The policy then
checks its digest. A new pool still refuses the checkpoint. The first version of this fix let `change-model` select such an
import, so the import now records its error.

**Limits.** A new import still refuses `is_causal: false`, and limits a Mistral model to its sliding window. 0.3.0 computed both
differently from transformers, so neither was restored.

**Test.** `test_restored_pool_imports_a_checkpoint_that_new_pools_refuse`.
