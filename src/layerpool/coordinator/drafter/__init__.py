"""Runs the draft model of a pipeline in a process of its leader's coordinator."""
