"""An operator's procedures on a data directory: backup, restore and model change."""
