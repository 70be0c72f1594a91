"""Moves readings from the mesh into log entries."""
