"""Converts what earlier releases stored. No other package names a release."""
