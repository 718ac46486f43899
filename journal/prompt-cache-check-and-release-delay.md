# The simulator's check of prompt caches omits the release delay

**Found by:** a long seeded run of the simulator, in seed 942727 of commit 76b2472: `worker-0 keeps sequence ... at 16.250 s`.

**Cause.** The check is wrong, not the product. The store was restored to a state without a layout, and the new layout, at 12.0 s,
omitted a paused worker. A coordinator releases such a worker `RELEASE_DELAY_S` (5 s) after the layout changes, so that no earlier
leader can still use it. `check_prompt_caches` allows 5 s from the last fault, which ended at 11.0 s. Without that check the cache is
empty at 20 s and the seed passes. It also passes with a delay of 3 s.

**Wrong guess.** That the cache stays until the pause's timeout. In a scripted pool it was freed 5.2 s after the new layout.

**Not changed.** The check is as strict as before, so a long run can report this again. A replacement should start the limit of a
worker without a pipeline at its release.
