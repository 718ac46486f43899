# `sudo layerpool change-model` left files that the coordinator cannot read

A lead from a model's review, reproduced by the test below.

**How it showed.** On a stopped pool, `policy.json` then belonged to root, with mode 600.

**Cause.** The command writes the policy and the import under the caller's account. `restore` did the same.

**Fix.** What root creates during either command gets the data directory's owner; an import, before the pool switches to
it.

**Tests.** `test_files_that_root_creates_belong_to_the_coordinators_account` in
`tests/coordinator/test_operator_commands.py`.
