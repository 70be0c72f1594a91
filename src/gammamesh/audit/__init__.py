"""Recomputation of an alarm from archived readings."""
