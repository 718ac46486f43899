"""A scenario's timed events."""
