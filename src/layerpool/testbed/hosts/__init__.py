"""The processes, networks and disks of a testbed pool."""
