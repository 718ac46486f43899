# A model change took finished results away (WA5)

**Found by.** A tester (a model), on real processes.

**Symptom.** After `change-model`, 96 to 200 finished lines of a batch were in its error file, and finished background responses got 410.

**Cause.** An output is stored as token ids, and only the current tokenizer could decode it.

**Fix.** Each coordinator stores its model's manifest and tokenizer under `models/`, at its start and again before a change. A request that had ended is decoded with
that. Rendering all results before the change was rejected, because streams and log probabilities would need a second format. A file on each disk would be missing after
a join or a restore.

**Cost.** One compressed tokenizer in the store for each model, never deleted. A second tester changed the model of a stopped pool of 0.5.0, whose tokenizer nobody had
stored. `change-model` now takes it from the import. The store never names any other model's directory, so the command then asks for one start with that `--model`.

**Test.** tests/batches/test_model_change.py, and `test_model_change_keeps_keys_and_workers`.
