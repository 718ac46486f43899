"""Certificates, join tokens and enrollment."""
