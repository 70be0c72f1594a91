"""Builders and checks that test_compact_state.py shares with other modules."""

MAX_STATE_BYTES = 24_000
"""A follower gains about 90 B/s on its leader, and has 300 s to catch up."""
