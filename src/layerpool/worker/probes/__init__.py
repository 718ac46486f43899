"""Measurements of a worker's speed, link and connectivity."""
