# A worker never created its deleted `layers/` again

Found by an independent tester (a model) of the desktops' controls.

**How it showed.** After the directory was deleted, the worker stored no weights and showed `worker_error` until its restart.

**Cause.** Only the worker's start created the directory.

**Fix.** Each scan and each new file creates it, if its data directory still exists. The test of a worker without a usable
disk had removed `layers/`; it now removes the data directory.

**Test.** `test_deleted_directory_is_created_again` in `tests/worker/test_weight_files.py`.
