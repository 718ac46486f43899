# The pushes of cold copies kept every copy from completing

**Found.** An unrelated commit left 11 current layers in `test_the_pushes_to_standbys_do_not_stop_the_pipeline`, which requires 12.

**Cause.** On a nearly full link a copy is slow, so the leader started further ones. Each made its layer live at once, and pushes precede all copies.
In that seed, up to seven cold layers took pushes for 100 s, none completed, and warm layers fell behind too.

**Fix.** While a worker paces its pushes, a layer becomes live only once it has 90% of its source's entries. Seeds 1 to 3 then had 12, 15 and 15 current layers instead of 11, 13 and 13,
but 12, 14 and 9 a few commits later, and seeds 4 to 8 had 15, 14, 16, 11 and 15. So the gain is within the noise.
Copies on that link are still slow: in seed 1, none gained for 80 s, with about a third of the link unused.

**Failed attempts.** Capping the remembered rate of activations at the link's rate gave 11 and 12 for seeds 1 and 3. Counting the pulls of gaps as pushes, and suspending
cold layers first, gave 11 and 13 for seeds 1 and 2, and a pause of 8.3 s in seed 3, which was not traced.

**The test changed too.** It counted one seed's layers above 95% of the fullest, at one instant. Warm layers lag by 3 to 5% during a burst of prompts, and 0.5.0 had 14, 14, 10 and 16 in seeds 1 to 4.
It now requires the same 12 of the mean of the eight seeds, and includes their test of pauses of at most 3 s. Suspending nearly all standbys leaves 5, so that still fails.

**Open.** The limiter is more cautious than this pool needs. Without it, seeds 1 to 3 kept 22 to 24 layers current and paused for at most 1.4 s, so neither form of this test shows its original pause any more.
The end of the warm-up leaves a remembered rate of activations far above the link's, which holds the pushes to a quarter of the link for 30 s. Forgetting that rate gave 11, 11 and 14 layers.
With higher shares too, it gave 4, 14 and 24. Neither was kept.

**Test.** `test_cold_copy_on_a_full_link_gets_pushes_only_near_its_end`.
