"""Predicts how a pool would serve a model, from its measurements and with its planner."""
