# An `Expect` header with invalid UTF-8 logged a traceback

**Found by.** An independent tester (a model), as a lead.

**Symptom.** The answer was a 500, and the log had a `UnicodeEncodeError` with its traceback. No key was needed.

**Cause.** aiohttp quotes the header in its 417 before any middleware runs, also for an unknown path.

**Fix.** A wrapper of the server's request handler answers 417 for a value that is not ASCII.

**Test.** `test_expect_header_with_invalid_utf8_is_refused` in `tests/gateway/test_request_ends.py`.
