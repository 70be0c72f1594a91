"""Deterministic simulation of whole clusters on the production state machines."""
