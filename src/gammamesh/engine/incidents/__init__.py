"""Turns tracks into incidents, with one id for each source, and publishes decisions."""
