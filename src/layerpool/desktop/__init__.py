"""The desktop owner's limits and operating-system integration."""
