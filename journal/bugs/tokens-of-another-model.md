# Tokens of another model after `change-model`

Found by an independent tester (a model) of the operator's tools.

**How it showed.** One coordinator lost its store for a few seconds while the model was changed. When the link
returned, clients of a healthy coordinator got whole answers of the previous model, and the open streams of the
returning one continued with tokens of the new model.

**Cause.** A coordinator learned of the change only from its poll of the policy. For up to two seconds it could take a
lease and lead a pipeline, and its gateway could submit requests to any leader. No message named a model.

**Fix.** Two checks, neither of which depends on a poll:

- A coordinator registers its lease in a commit that is conditional on the revision of a policy that names its model.
  Leadership and the layout need a lease, and a change already waited for all leases to end.
- A connection from a gateway to another coordinator opens with that one's digests of weights and tokenizer. The
  gateway closes it if they differ from its own. A `Coordinator` has one model for its lifetime, so this covers every
  `Submit` and every token.

A counter of changes in the policy was the first idea. A restore takes it backwards, and workers would then refuse the
restored pool. Digests need no order, and are also right after a change back to an earlier model.

**Cost.** One more read of the store for each new lease, and a new protocol version.

**Test.** `test_coordinator_with_the_previous_model_neither_blocks_nor_joins_the_pool` in
`tests/coordinator/test_model_fence.py` holds one coordinator's poll back while its store returns.
