# `change-model` exited with 0 and stopped the pool

**Found by.** An independent tester (a model) of the operator's commands.

**Symptom.** Three forms, each with a lasting 503:

1. After `change-model NAME@BRANCH`, the coordinator imported again, or retried forever without the operator's token.
2. After `sudo layerpool change-model ~/CHECKPOINT`, the coordinator's account got EACCES, although it owned the import.
3. After a change to equal weights, the coordinator kept reading the earlier directory, which the manual allows to delete.

**Cause.** The command and the coordinator each derived the model's directory from a source string: with other
permissions, from another spelling, or not at all. The policy was committed before a coordinator had tried.

**Fix.** A coordinator finds the pool's model by its digests (`model_files/pool_model.py`): the source if that is a model directory, else any import that
has them. It imports only if neither exists. The command asks the running coordinator to do exactly that before it changes the policy. For a stopped pool it does so
itself, with the permissions of the data directory's owner. While it serves, a coordinator repeats the search when the source changes or layer files vanish, and changes only the path.

The same search found four more forms, now refused or handled: a model directory, or one layer file, that only root can read; a missing or damaged layer file;
`layerpool up` after form 1; and a source stored with its links resolved, or relative if the checkpoint was deleted, which other coordinators could not find.

**Rejected.** Preferring the source over `--model` at each start breaks an operator who has moved to a copy and deletes the source. Moving only when files vanish
would not repair a damaged directory.

**Cost.** The command reads the new model's layers once more, while the pool serves.

**Test.** `tests/coordinator/test_pool_model.py`.
