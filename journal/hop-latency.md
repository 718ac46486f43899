# The microbatch count from the measured hops

**Problem.** At real size, the token gap was 0.81 to 0.86 s where the scheduler predicted 0.71 s, and the busiest decode owner computed for 67 to 89% of its time.
The timing allows a hop 1 ms, half of an idle ping and its bytes. The measured hops took 10 to 14 ms, of which 4 ms are bytes. So the scheduler issued too few microbatches.

**Earlier failure.** 0.4.0 raised the count when the round trip exceeded its prediction. That fed back on itself, because more microbatches queue longer ([route-division.md](route-division.md)).

**Decision.** Each worker adds the time from a microbatch's arrival to its departure to `residence_s`, by its own clock. The rest of the round trip is the time between workers, without any
queue at a stage. Less the predicted transmission, its average over 5 s replaces the timing's `hop_overhead_s` if it is larger. It counts for at most 35% of a round trip: a full link or a
busy leader would otherwise ask for ever more microbatches.

**Gain.** Queue model, the logged plans of both real-size runs with 7 ms more for each hop, two seeds each: a scheduler that is told the true overhead gains 3.0 ± 0.3 points of work.
Its gap is 5% shorter, and its first token 25% later, since decodes take more of the shared nodes.
