# A full or corrupt disk kept a restarted worker out

Found by an independent tester (a model) of the operator's tools.

**How it showed.** With a full disk and no `layers/`, the worker never registered. With a zeroed `overrides.json`, it
exited at each start.

**Cause.** Both errors were handled in a running worker, but not at its start.

**Fix.** The worker keeps its weights in memory until it can create the directory. Ignoring corrupt overrides would lose
a pause, so the name of an empty marker file repeats them. Overrides last written by 0.3.0 have no marker; the
configured limits then apply, with a warning.

**Tests.** `test_layer_directory_is_created_once_the_disk_has_space` and
`test_corrupt_overrides_stop_no_worker_and_lose_no_pause` in `tests/desktop/test_disk_faults.py`.
