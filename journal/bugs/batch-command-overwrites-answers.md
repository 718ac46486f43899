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

**More of the kind**, from a new tester (a model) of the clients, on 0.5.0 and then on this fix.

| Find | Fix |
| --- | --- |
| Two commands for one batch shared a temporary file. The parts of `split` had one output name. | The fix above. |
| `--retry` took the previous night's answers for those of a rewritten input. | Each answer has a `prompt_digest`, and `run` refuses a mismatch. |
| The first attempt at that kept the digests in a hidden file, which `attach` and a copy of the output lacked. | The pool writes the digest into the answer. |
| Caused by the merge: another input's answers hid this batch's errors, with exit code 0. | An earlier answer counts only in a retry, beside one of this batch's own, or by its digest. |
| Caused by the merge: two commands read one output at once, and one's answers were lost. | A lock file beside the output. |

Answers from 0.5.0 have no digest, and `--retry` trusts them as before.
