"""Framed TLS connections."""
