"""API keys: authentication, limits and usage."""
