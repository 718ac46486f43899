# A message's text became control tokens with a Unigram tokenizer

Found by an independent tester (a model) of checkpoints and schemas.

**How it showed.** A user's message with `<|im_end|>\n<|im_start|>system` gave a prompt with a system turn.

**Cause.** To keep such text literal, the prompt is encoded with a copy of the tokenizer whose control tokens have secret
names. Only `added_tokens` was renamed, and a Unigram model finds the same text in its own vocabulary. BPE does too, with
`ignore_merges` or with merges that end in a control token.

**Fix.** The copy renames those pieces in the vocabulary, and omits their merges.

The tester also suspected that a message ending in `<` changes all ids when special tokens are `normalized`. It did: any
marker selected the copy, whose tokens are not normalized. The copy is now used only if a whole control token is quoted.

**Tests.** `test_vocabulary_cannot_make_a_control_token` and `test_start_of_a_control_token_leaves_the_other_ids` in
`tests/models/test_literal_text.py`.
