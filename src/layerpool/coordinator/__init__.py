"""The coordinator process: enrollment, leases, membership and the division into pipelines."""
