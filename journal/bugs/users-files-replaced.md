# Commands deleted or replaced a user's files

**Found by.** An independent tester (a model) of the manual. The cases of `bench` and of the launcher came from a search of every deletion and write.

**Symptom.** A repeated `up --model D/model --state-directory D` deleted the checkpoint. `model create` and `model import`
replaced tokenizer files, and `create` also a manifest. A worker whose data directory was a model directory deleted its layers.
`bench` replaced `scenario.toml` and `report.json`, and the launcher `cluster.json` and `coordinator-model`.

**Cause.** Each took a file name in a directory that the user had named as proof that the file was its own.

**Fix.** `check_output_directory` precedes every new model. It accepts existing tokenizer files only next to
`manifest.json.partial`, which is now written first, next to layer files (an unfinished import of an earlier release), or in a
directory that layerpool created for imports. `up` no longer deletes a directory, and writes `model-source.txt` only after
that check. A worker caches in `cached-layers` if `layers` belongs to a model; a refusal would have stopped workers that are
already enrolled there. Temporary files are matched by their whole pattern. `bench` and the launcher refuse.

**Cost.** A directory in which `model import` of an earlier
release failed before its first layer was refused, until [a later fix](interrupted-import-refused.md). Layer files of an interrupted `up` import of another source stay on the disk.

**Test.** tests/models/test_user_files.py.
