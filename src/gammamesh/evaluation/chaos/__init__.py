"""Injects faults into a cluster of real processes and records its history."""
