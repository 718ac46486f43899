"""The division of a pool into pipelines."""
