"""Seven days of the pool's traffic and events, in a file on every coordinator."""
