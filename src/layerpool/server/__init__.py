"""The coordinator process: its configuration, store, enrollment service and etcd member."""
