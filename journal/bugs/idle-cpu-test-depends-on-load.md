# The test of an idle pool's CPU time depended on the machine's load

CI failed once with 17.2% of a core for the coordinator, against a bound of 15%, and 6 to 7% for the workers.

Eight pools, sampled for ten seconds each, had 5 to 6% and 1 to 2%. In single seconds, while the machine's load rose, the coordinator and the workers of a pool
rose together, to 16 and 7%. The coordinator's profile is flat, and 30 to 40% of it is the leader's tick. The likely cause is that the virtual machine charges a process for
shared caches and for time that the host withholds; a busy loop would not rise and fall in four processes at once.

The test keeps its bound and its window of 5 s, and now needs one such window within three minutes. A second reader showed that this passed a planted busy loop of 25 s, so every window
must also stay below 45%. A temporary load between the two bounds is no longer detected.
Skipping ticks in an idle pipeline would save two points of the six, and was not built.
