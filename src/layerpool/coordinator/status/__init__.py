"""Describes the pool's health: nodes, outages and their causes, risks and history."""
