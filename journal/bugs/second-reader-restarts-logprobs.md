# A second reader of log probabilities paused the first

**Found by.** An independent tester (a model) that checked a record of requests; another one found the lost
priority.

**Symptom.** The first reader paused for 10 s. A resume after a follower's death waited 25 s behind new
requests.

**Cause.** The leader dropped the log probabilities at each detachment, and restarted the only sequence, as a
new request, for a reader that needed earlier ones.

**Fix.** They stay as long as the sequence or its finished output. While another reader is attached, a second
sequence computes the missing ones. A restart keeps the priority of a resume.

**Cost.** The leader holds a finished request's log probabilities for 60 s. A second sequence needs its own
cache.

**Test.** `tests/leader/test_logprobs.py`.
