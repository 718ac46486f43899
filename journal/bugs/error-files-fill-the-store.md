# Error files took the store from all other keys (SP3)

**Found by.** A tester (a model), on real processes, and a review of the code.

**Symptom.** Six batches of 50,000 refused lines gave other keys 503 for 7 days. Concurrent uploads also passed their key's share.

**Cause.** Only an admitted line checked the space, and an upload measured its key once.

**Fix.** A batch reserves its error file at its creation, and a refused line its message. Uploads in progress count for their key.

**Cost.** A creation can get 507.

**Test.** `test_error_files_count_for_their_key` and `test_concurrent_uploads_share_the_space_of_their_key`.
