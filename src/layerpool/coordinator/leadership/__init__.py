"""Divides the pool into pipelines, and runs their leaders and the request ledger."""
