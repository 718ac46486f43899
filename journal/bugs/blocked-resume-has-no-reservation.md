# Released resumes took a key past three daily limits

**Found by.** An independent tester (a model) of the clients' records, in the code. Another one reproduced it.

**Symptom.** A client resumed five streams from their first token without reading, released each, and then read them all.
Its key used 59,767 tokens of 16,000.

**Cause.** A resume started its computation only after it had sent the known tokens. While full socket buffers blocked that, the request
counted as interrupted, so the release ended its reservation although the resume had already been accepted.

**Fix.** For a key with a daily limit, a resume starts its computation before its first chunk, as a new request does. A release leaves the
reservation of a running request. A deleted response was not affected, since the deletion fails its readers.

**Cost.** Such a resume generates tokens while its client does not read. A release and a new request that both commit between a resume's
lookup and the save of its state can still precede the reservation; closing that interval would delay each resume by a commit.

**Test.** `test_release_keeps_the_reservation_of_a_resume_with_full_socket_buffers` in `tests/gateway/test_reservation_release.py`.
