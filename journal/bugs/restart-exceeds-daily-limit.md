# A restart granted a dead coordinator's tokens again

**Found.** An independent tester (a model) of request histories. The only coordinator was killed during a stream and restarted. With a new request and no resume, the key got 914 to 947 of its 900 tokens a day.

**Cause.** The dead process's reservation was released at once, before [the leader had counted](usage-lost-at-stop.md) its last sent tokens.

**Fix.** Before its first release for an exited process, a gateway waits up to 4 s for the leaders' takeovers, and then 1 s for their count. A leader now saves such an output at once.

**Second fix.** That wait was a timeout, so a slower takeover or count still let the key pass its limit. Each leader now reports `has_uncounted_outputs` during its takeover, and until its gateway has saved every orphaned output. A release needs a later report without it from every pipeline. A leader notices a silent gateway within 7 s, which is before that gateway's lease ends.

**Rejected.** Checking each save by a read, and repeating the output otherwise, was built first. While the store refused writes, the repeated outputs kept all others out of the gateway's usage file.

**Cost.** After a coordinator's death, the first admission on each gateway that needs its reserved tokens takes 1 to 5 s longer. Without a confirmation it gets a 503 after 8 s: safety goes before the release within 10 s. A 429 or a shorter answer would blame the key.

**Remaining.** A worker that reports over 4 s late can have a log that the confirmation did not include.

**Tests.** `test_release_waits_for_the_tokens_that_an_exited_gateway_has_sent` and `test_orphaned_output_is_confirmed_only_after_its_save` in `tests/gateway/test_reservation_release.py`; `test_gateways_learn_when_the_orphaned_outputs_are_counted` in `tests/simulation/test_orphaned_outputs.py`. The slow case of the first expected an exact answer an hour before anybody knew the count, which nothing can give. It now expects a 503 until the takeover, and then the same exact answer.
