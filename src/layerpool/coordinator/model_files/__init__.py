"""The model's files on a coordinator's disk: their import, and the layers that they supply."""
