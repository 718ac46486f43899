"""Runs one kind of fault against many pools and victims."""
