"""Checks what detectors and readers saw against the promises, without trusting the cluster."""
