"""Durable state: SQLite or etcd."""
