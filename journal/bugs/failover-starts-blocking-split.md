# A leader's failover started a split that blocked new requests

**Found by.** An independent tester (a model) of the core, on real processes, from an earlier tester's lead.

**How it showed.** With `--pipeline-count 2`, one pipeline had four long streams, and its split waited for them. After the leading
coordinator was killed, a request of 12 tokens waited for over 30 s, while the streams continued. It is a race: five of eight failovers
showed it, and no kill of another coordinator did.

**Cause.** A new leader reports no cache until it has counted its adopted sequences. A layout update in that time marked workers as
leaving that the streams needed. The admission limit of that move then held back new requests until the streams ended.

**Fix.** A pipeline's required cache is unknown without a report of its leader, or while that report has `has_detached_streams` and no
cache. Such a pipeline gives up no worker. Five failovers on real processes then blocked no request.

**Cost.** A split or a transfer of a worker can wait for a leader's takeover, or up to 5 s for a closed stream without cache.

**Rejected.** Waiting for every detached stream: frequent disconnections would postpone a split without a bound. The growth of an
adopted stream therefore counts only once its client has resumed.

**Test.** `test_leader_that_has_not_counted_its_streams_gives_up_no_worker`.
