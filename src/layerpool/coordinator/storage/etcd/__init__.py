"""The etcd member that a coordinator runs and supervises."""
