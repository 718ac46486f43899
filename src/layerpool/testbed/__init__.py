"""Launcher, fault injection, load generation and reports."""
