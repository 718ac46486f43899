"""Estimates of the speeds, the load and the network, from what workers and the scheduler report."""
