"""Follows each accepted source as it stands, moves, changes and ends."""
