"""Faults at the steps of the ledger, of batches and of restores, on real processes under load."""
