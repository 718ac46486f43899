"""Layer placement from measurements. No I/O, clock or global randomness."""
