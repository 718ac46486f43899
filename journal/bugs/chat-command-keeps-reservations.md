# `layerpool chat` shortened a key's later answers

**Found.** An independent tester (a model) of the clients. After twelve answers of 20 tokens, a key with 8,000 tokens a day got 125 of 1,000.

**Cause.** The command reserves the rest of the context, and closes the stream at `--max-tokens` or Ctrl-C. Those requests [stayed reserved for a resume](resumes-exceed-daily-limit.md).

**Fix.** It releases each unfinished answer with the client's `release_tokens()`. `aclose()` releases nothing, because a program may resume that stream by its id.

**Tests.** `test_chat_releases_the_daily_tokens_of_a_stopped_answer` in `tests/gateway/test_commands.py`.
