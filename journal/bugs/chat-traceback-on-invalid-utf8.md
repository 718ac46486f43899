# `layerpool chat` crashed on text that is not UTF-8

A lead from a model's review, reproduced by the test below.

**How it showed.** Such input or arguments gave a traceback.

**Cause.** Nothing handled the errors of decoding the input or of encoding the process title.

**Fix.** The command names the text and the position. The process title replaces such bytes, for all commands.

**Tests.** `test_chat_refuses_text_that_is_not_utf8` in `tests/desktop/test_commands.py`.
