"""Deterministic simulation: the production coordinator and worker on a virtual-time event loop."""
