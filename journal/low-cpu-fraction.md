# A very low CPU fraction

## Problem

`limit --cpu-fraction 0.001` on one owner paused all streams for 30 to 120 s, although warm standbys existed. A job of 0.18 s is followed by a sleep
of 180 s. The next job was already on the compute thread, where no cutover could reroute it and no fence could cancel it.

## Options

| Option | Result |
| --- | --- |
| Cap the sleep while a job waits | Not built: a worker that keeps its layers would exceed its owner's limit. |
| The compute thread returns waiting jobs | Not built: the event loop can queue a job that relies on a returned one, which gives wrong tokens. |
| The node withdraws unstarted jobs, last first, after a new plan. An atomic claim decides who gets each. | Alone, still 121.7 s. |
| The same, and the worker reports its sleep | 0.7, 1.7 and 2.2 s on real processes |

**Wrong guess.** The sleep is part of the job's sample, so the planner seemed certain to react. In the simulator it made no plan in 24 s: the
worker sends one sample, and then none until its sleep ends. Now a sleep of over 3 s makes the worker hand its layers over as an unreliable one does,
with its cache as a source, if the others can hold the model. That happens once for each sleep. Repeating it with each report could undo the
readmission that a recovery relies on.

A running job that a new plan has outdated ends without sleeping, and the sleep follows it. A lowered fraction no longer extends a sleep that has begun.
