"""The paged cache of a worker, and the segments in which its entries are copied."""
