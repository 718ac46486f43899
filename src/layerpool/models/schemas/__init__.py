"""Translates JSON schemas into llguidance's Lark syntax, and validates their instances."""
