# A slowdown among noisy desktops

An independent review (a model) saw pools stay at 64 to 66% on machines with much steal time, and suspected thrashing.
One simulated run of fed05d0 had 24 desktops, 400 streams and `speed_noise = 0.25`. After a slowdown to 30% it recovered in 15 s, ran at 87% of the
new ceiling, and paused streams for at most 2.1 s. Only the victim was reported as slow.

Three cutovers moved 114 layers, 1, 9 and 134 s after the slowdown. In the last, 14 of 43 changes of owner returned a layer to an earlier one.
A control without noise was not completed, so the share of those moves that noise caused is unknown. bugs/steal-bursts-move-layers.md varies the steal time.
