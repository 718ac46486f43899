"""Durable requests: their admission, storage, generation and expiry."""
