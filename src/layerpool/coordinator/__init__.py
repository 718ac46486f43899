"""Leadership, membership and pipeline control."""
