# Where the time goes at real size

## Question

With 140 GB of weights, 1 Gb/s links, 400 streams and 24 workers, through a render on the largest decode owner and a crash: how far is the pool from its
hardware's limit, and do the workers compute, send, read or wait? One machine with 128 GB cannot run this, since the model and its cache need about 300 GB.
