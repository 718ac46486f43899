"""Stage execution, cache, weights and replication."""
