# `pause` and `limit` failed on a full disk

Found by an independent tester (a model) of the operator's tools.

**How it showed.** Both exited with ENOSPC, and the worker kept computing.

**Cause.** Replacing `overrides.json` needs a free block.

**Fix.** The commands first rename an empty marker file, whose name holds the values. It takes precedence until the JSON
file is written. An overwrite in place was rejected: it is not atomic, and needs an existing file. Checked on a full
ext4; a file system that refuses even a rename still gives an error.

**Tests.** `test_overrides_change_on_a_full_disk` in `tests/desktop/test_disk_faults.py`.
