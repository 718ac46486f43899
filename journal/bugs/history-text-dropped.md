# A history lost the text before a quoted `</think>`

Found by an independent tester (a model) of checkpoints and schemas.

**How it showed.** The pool's own answer that mentioned the tag was sent back as history, and only its end reached the prompt.

**Cause.** Templates of reasoning models keep what follows an answer's last `</think>`. The marker that keeps a token literal
stood in front of the tag, on purpose, so that this still worked for reasoning inside `content`.

**Fix.** A second marker inside each quoted control token or reasoning tag hides it from the template. Only the tags of a
block that starts an assistant's message stay visible. `test_template_can_still_split_at_an_added_token` asserted the loss;
it now asserts the whole text, and the new test covers the leading block.

An assistant's `refusal`, which the tester saw dropped, is now the text of its message.

**Cost.** Reasoning in `content` without its opening tag cannot be told from a quotation, and stays in the prompt.

**Tests.** `test_template_splits_only_at_a_leading_block` and `test_refusal_is_the_text_of_its_message` in
`tests/models/test_literal_text.py`.
