# A large resume of a key with a daily limit got its status late

**Found by.** An independent tester (a model) of the gateway's fixes.

**Symptom.** The bundled client read 128 choices with `stop`, and their coordinator was killed after 7,000 tokens each. A status took about 4 s,
so the client's 2.5 s expired on both other coordinators. The stream paused for 12.6 and 13.7 s, against 4.3 s without a daily limit.

**Cause.** The [fix of blocked resumes](blocked-resume-has-no-reservation.md) searched all restored tokens for stop strings before the response.

**Fix.** The search and the start of the computation follow the status, so keep-alives are sent meanwhile. They still precede the first chunk,
so a client that does not read cannot delay them.

**Remainder.** On a busier machine the status then took 0.7 s, and the pauses were 9.2 and 9.5 s, against 7.3 s without a limit. In all three runs
the first attempt still timed out, with or without a limit; that cause was not traced. The search still delays a limited key's first chunk,
and a release during it precedes the reservation, as before this fix.

**Test.** `test_status_of_a_resume_precedes_the_search_for_stop_strings` in `tests/gateway/test_reservation_release.py`.
