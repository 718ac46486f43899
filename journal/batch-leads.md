# Testers' leads about batches in 0.5.0

Models wrote these leads, mostly from reading. Each bug's own entry is in [bugs/](bugs/).

| Lead | Outcome |
| --- | --- |
| Any exception in a result blocks its batch | Fixed: [one-line-blocks-its-batch.md](bugs/one-line-blocks-its-batch.md). |
| A damaged record or part stops the expiry, or blocks a batch | Fixed: [damaged-record-stops-file-expiry.md](bugs/damaged-record-stops-file-expiry.md). |
| Windows count only the uptime | Fixed: [batch-runs-after-its-window.md](bugs/batch-runs-after-its-window.md). |
| The 7 days of files and results count only the uptime | Kept. A result stays at least until its `expires_at`, as promised. A wrong clock could otherwise delete the only copy of a night's work. |
| The openai packages repeat a creation without nginx | Confirmed and fixed: [repeated-creations.md](repeated-creations.md). |
| Concurrent uploads pass their key's half | Fixed. The uploads on other gateways count with a delay of up to 1 s. |
| `output_expires_after` also deletes the batch's record | Fixed: the record stays for the longer of the two times (`test_a_batch_outlasts_its_short_lived_results`). |
| Batches that end together take no share of the event loop | Fixed: they write one group of errors at a time. Beside 100 cancelled batches of 50,000 lines, another key's stream got 34 tokens/s, against the tester's 7 on 0.5.0. One run each, on a busy machine. |
| `batch run` times out on a large upload behind nginx | Fixed: its timeout grows by 2 s for each MB (`test_the_timeout_of_an_upload_grows_with_its_size`). |
| A SQLite backup checks no free space | Fixed: without space for its snapshot, the command copies the files to the backup's directory. |
| Lists decode all records on the event loop | More than 256 are decoded on a thread, and a batch's record counts for its key's space. A page still reads them all. |
| A lowered memory cap fails lines for good, or replays them in a loop | These belong to the wait for memory (BG1 and BG2), which has its own entries. |
| Two inputs write one output file | This belongs to the command's outputs (WA3), which have their own entry. |
