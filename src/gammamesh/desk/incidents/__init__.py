"""Incidents, and the operators' records about them."""
