# A connection that lost every packet counted as a slow one

**Found by** an independent tester (a model) of the core's fixes, on real processes.

**Symptom.** A firewall rule dropped the packets of the open connections between two owners, while new connections worked, as after a firewall has lost its state.
Streams paused for 8.5 s, and a healthy worker was excluded. Before the fix of activations-starve-on-full-link.md, the pause was 3.6 s, with the same exclusion.

**Cause.** The peer test passed, and the sender's count of microbatches was ahead, so the leader waited 6 s for one in transit. The revocation then kept the
dead connection, and the second stall excluded the receiver.

**Fix.** A sender reports no count for a connection on which two retransmissions in a row have no acknowledgement, and replaces that connection at a revocation.

**Result.** Four runs paused for 1.7 to 1.9 s, without an exclusion.

**The sender's own firewall.** Five runs still paused for 2.1 to 6.0 s. `ss` showed that the kernel then retransmits nothing. It counts window probes,
and each packet of the peer resets that count, so most reports missed it. A connection now counts as lost from the first sighting until a further
byte is acknowledged. That alone was too slow: of 29 runs, one paused for 4.9 s, and one paused twice and excluded a worker. So the first probe
that fails with an open window counts too (Linux 5.4 and later). On a real kernel, neither a closed window nor a full interface queue gave that state.
13 runs then paused for 1.8 to 2.1 s, and one for 3.3 s, without an exclusion.

**Limits.** Only Linux reports these counts. Other systems still wait for 6 s and for the connection's timeout.

**Test.** `test_connection_that_loses_all_packets_is_replaced_at_the_first_revocation` in tests/simulation/test_stalls.py.
