# What a resume knows of its client's tokens

## Problem

After all processes were killed and restarted, running streams paused for minutes behind queued prompts. A gateway
saved a checkpoint every 128 tokens, and a client's cursor says how many tokens it has, not which. A stream under 128
tokens therefore looked like a new request, and then generated everything that its client had, one token for each trip
through the pipeline, before it could send anything.

## Options

| Option | Outcome |
| --- | --- |
| The client sends its tokens | Not built: the openai SDK's resume has only a cursor, and the pool would have to trust or verify them. |
| Save each token before sending it | Not built: a disk flush in every token gap, and streams would stop whenever the store does. |
| A checkpoint for each stream every second | Not built. By estimate, 5,000 streams are 10,000 operations a second, in 80 commits, each rewriting whole outputs. |
| One value for each gateway process, with every stream's tokens since its checkpoint | Chosen. Two commits a second for up to 1,000 streams. The interval grows so that writes stay below 200 kB/s. |

The key has a random part for each process. With a stable key, a restarted gateway would overwrite the value before
its clients returned. Any prefix of an output is valid, so stale values do no harm; expiry deletes them. Resumes within
0.25 s share one read. Requests with log probabilities stay out: at up to 300 bytes a token, one of them would lengthen
everyone's interval.

At first the cursor also set `is_resumed`, which put a request ahead of new ones even if no token was saved, and it
marked that many tokens as counted. A false cursor therefore skipped the queue, and its tokens were free. Now only
tokens that the gateway, the store or the leader knows count. The costs are small: a stream whose first token came
within 0.5 s of the loss of its gateway and its sequence queues as a new request, and up to 0.5 s of tokens can count
twice. Verifying a cursor afterwards would need the resuming gateway to hold back its own saves for over a second.

## Measurement

Two workers, eight synthetic layers of 12 ms, eight streams at about 105 tokens, and 120 further prompts of 400 tokens.
Every process is killed and started again. The figure is the pause of the eight streams, including the restart. Both
sides have the scheduler that serves started streams first, so this is the gateway's gain alone. The machine was shared
and busy.

| Run | Before | After |
| --- | --- | --- |
| 1 | 46.9 to 50.1 s | 5.9 to 6.6 s |
| 2 | 53.0 to 56.2 s | 6.1 to 6.9 s |
| 3 | 53.6 to 56.9 s | 5.9 to 6.8 s |

The saved tokens and the flag were not measured apart.
