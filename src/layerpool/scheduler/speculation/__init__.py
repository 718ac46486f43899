"""Exact speculative decoding: proposes draft tokens, and decides how many a row verifies."""
