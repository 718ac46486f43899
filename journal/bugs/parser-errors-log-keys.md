# Malformed requests put keys and prompts into the log

**Found by.** An independent tester (a model) of the clients.

**Symptom.** A key read from a file with CRLF was logged whole, and a wrong `Content-Length` logged prompt
text.

**Cause.** aiohttp logs its parser's exceptions, which quote the offending line.

**Fix.** A filter on its server logger keeps only the exception's type.

**Test.** `test_malformed_requests_are_logged_without_their_text` in `tests/gateway/test_request_ends.py`.
