# `reasoning_effort: "none"` got a 200 with reasoning (WA8)

**Found by.** An independent tester (a model) of plain use.

**Cause.** The parameter only set the template's `enable_thinking`. Some templates have no such switch, and their model writes `<think>` itself.

**Fix.** If the model could still begin a block, the prompt ends with an empty one, as the templates with a switch write it. Token counts include it.

**Rejected.** A 400: many models have the tags and never reason, and their clients send `"none"` today. A ban of the start token: a model that was
trained to reason would then do so in the answer's text.

**Cost.** Such a request has a few more prompt tokens, and so another answer for its seed than in 0.5.0. Stored requests keep their prompts.

**Test.** `test_no_effort_ends_a_block_that_the_model_could_begin` in `tests/gateway/test_default_parameters.py`.

**Limit.** This relies on the model. The tester's scripted model ignores its prompt, so its `<think>` now arrives as the answer's text, as it would after a template with a switch. No model with real weights that reasons was run.
