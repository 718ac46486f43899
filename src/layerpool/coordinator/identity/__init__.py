"""Enrollment, certificates and tokens, and a coordinator's own name and address."""
