"""Messages, plans and epoch validation."""
