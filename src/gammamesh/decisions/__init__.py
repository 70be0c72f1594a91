"""Verdict transitions and incident tracking. No I/O."""
