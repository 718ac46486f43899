"""Layer weights: their files, downloads, loading and serving."""
