"""Files and batches: their routes, their storage, and the task that runs a batch."""
