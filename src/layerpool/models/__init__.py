"""Model backends, sampling and the reference run."""
