# A reopened tab restored a key after its sign-out

**Found.** A lead from reading the code, which a test confirmed in Chromium and Firefox.

**Cause.** A browser keeps a closed tab's session storage. A sign-out in another tab [listed only that tab's sign-in](back-after-sign-out.md).

**Fix.** Local storage counts the sign-outs of each key, under a 32-bit hash of it, and replaces that list. A page refuses credentials from before the last one, and an open tab signs out at once. Tabs with other keys keep their chats.

**Tests.** `test_sign_out_ends_the_sessions_of_its_key_in_closed_tabs`, which restores the storage by script, and `test_sign_out_ends_the_session_of_an_open_tab` in `tests/dashboard/test_sign_out.py`.
