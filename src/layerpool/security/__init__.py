"""Certificates, enrollment and API keys."""
