"""Sequences, admission, microbatches and commit. No I/O or clock."""
