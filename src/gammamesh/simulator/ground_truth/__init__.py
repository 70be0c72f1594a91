"""Simulated layouts, weather, sources and detector faults."""
