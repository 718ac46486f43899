# `sudo layerpool change-model` left files that the coordinator cannot read

A lead from a model's review, reproduced by the test below.

**How it showed.** On a stopped pool, `policy.json` then belonged to root, with mode 600.

**Cause.** The command writes the policy and the import under the caller's account. `restore` did the same.

**Fix.** What root creates during either command gets the data directory's owner; an import, before the pool switches to
it.

**Tests.** `test_files_that_root_creates_belong_to_the_coordinators_account` in
`tests/coordinator/test_operator_commands.py`.

## After an interruption

**Found by.** An independent tester (a model) of the operator's tools, who closed the terminal of `sudo layerpool restore`, and ran it again.

**How it showed.** The second attempt succeeded, but the service exited with "Permission denied": `worker.lock` was still root's. After an
interrupted `change-model`, `models/` was.

**Fix.** Both are handed over even if they existed before the command. Root's other files keep their owner.

**Test.** `test_repeated_command_transfers_the_files_of_an_interrupted_one`, in the same file.

## The operator's own models

**Found by.** An independent tester (a model) of the previous fix.

**How it showed.** `sudo layerpool change-model` gave the service's account a model that root had put into `models/` of the data directory. On a
read-only mount it ended with a traceback, and changed no model.

**Cause.** The previous fix took everything in `models/` for an import.

**Fix.** Only directories with an import's name are handed over, and `models/` itself only if it has one.

**Test.** `test_operators_model_in_the_data_directory_keeps_its_owner`, in the same file.
