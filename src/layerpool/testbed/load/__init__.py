"""The clients of a run, their requests and the warm-up."""
