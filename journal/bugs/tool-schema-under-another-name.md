# A tool's schema under another protocol's name was ignored

**Found by.** An independent tester (a model) of the clients. A function with MCP's `inputSchema` got a 200, and the grammar then forced each call to `{}`. By reading, Ollama's `images` in a message was ignored too.

**Fix.** Both get a 400, as does `input_schema` without `parameters`.

**Rejected.** Refusing all unknown fields of tools and messages: working clients send `strict`, `cache_control` and the fields of earlier answers there.

**Test.** `test_value_that_cannot_be_applied_is_refused` in `tests/gateway/test_default_parameters.py`.
