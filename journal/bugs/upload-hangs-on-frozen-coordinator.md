# `batch run` hung if its coordinator froze during the upload

**Found by.** An independent tester (a model) of the clients: no output and no batch after 200 s, while two other coordinators were healthy.

**Cause.** aiohttp starts its read timeout once the body is sent, and a blocked write has no timeout.

**Fix.** The upload has the same 60 s for each 256 KiB, and the command then tries the next URL.

**Test.** `test_a_stalled_upload_moves_to_the_next_url` in `tests/batches/test_clients.py`.
