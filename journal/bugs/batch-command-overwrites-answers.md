# `batch run` erased or corrupted answers (WA3, WA4)

**Found by.** Two independent testers (models), of connectors and of plain use.

**Symptom.** After `--retry` had completed an output of 24 answers, the first command again left 1. `--retry` joined two results in an output without a
final newline, and refused one with a byte order mark. By reading, `night.00` and `night.01` both wrote `night.output.jsonl`.

**Cause.** The command replaced the output without reading it. `--retry` copied its bytes from the start of the run, and appended to them.

**Fix.** One function writes answers: it reads the file as it is at that moment, with the reader of input files, and adds those that it lacks. A file that
answers the same `custom_id`s for another batch is left alone, with an error. A new batch needs an empty output, or `--new`, which renames the file.
The errors file and the exit code follow the merged output. Only the extension of a text format is removed from the input's name.

**Rejected.**

- Merging into any output: a job that reuses its `custom_id`s each night would keep the previous night's answers, with exit code 0.
- Renaming the earlier output without `--new`: nothing is lost, but the same input silently runs and is charged again once the pool has deleted its results.

**Cost.** A job that lets each run overwrite the last one's output must now move that file, or pass `--new`. Each update parses both files.

**Tests.** `tests/batches/test_result_files.py`; `test_a_rerun_keeps_the_answers_of_a_retry` and `test_another_input_replaces_no_output` in `tests/batches/test_clients.py`.

**Three more of the kind**, from a new tester (a model) of the clients on 0.5.0. Two commands for one batch shared a temporary file, and corrupted the
output. The parts of `split` had one output name. The fix above covers both. Third, `--retry` took the previous night's answers for those of a rewritten input,
which that fix did not cover: its script still failed. A hidden file beside the output now has a digest of each answer's prompt, and `--retry` refuses a
mismatch (`test_a_retry_refuses_the_answers_to_other_prompts`). A field in the results was rejected, since the output would then differ from the pool's file.
An output of 0.5.0, of `batch attach` or of another client has no such record, and is trusted as before.
