"""One language model on a pool of uneven desktops."""

__version__ = "0.5.0"
