"""Counts from a real instrument: its port, line formats, timing and plausibility."""
