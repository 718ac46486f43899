# A history's block of reasoning was rendered differently than in transformers

Found by an independent tester (a model) of prompts, with templates that split an answer as Qwen3's and GLM's do.

**How it showed.** An answer that started with `<think>` got a further line break before `</think>`, or an empty block that the
template omits. If the template wrote `</think>` directly after the reasoning, that tag was encoded as plain text.

**Cause.** The marker in front of the block's `</think>` stayed in the first part of the template's `split`. There it stopped
`rstrip`, made empty reasoning nonempty, and marked whatever the template wrote next.

**Fix.** A probe finds whether the template splits an answer at these tags, before and after the last user message. Where it does,
a closed leading block has no marker at its tags. Everywhere else it is marked like any quotation.

Comparing a marked with an unmarked rendering cannot replace the probe: Qwen3's template writes the usual block again, unchanged.

**Cost.** In a message that has `reasoning_content` too, a leading block stays as text. The probe passes no template variables, so
if one turns the splitting off, the block's two tags become tokens, as in transformers.

**Tests.** `test_template_gets_the_exact_parts_of_a_leading_block` and `test_leading_block_is_text_where_the_template_does_not_split`
in `tests/models/test_literal_text.py`.
