"""Computes grammar masks and penalties outside the event loop that commits tokens."""
