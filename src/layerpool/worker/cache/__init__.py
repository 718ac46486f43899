"""The paged cache of a worker, and its replication."""
