"""Decides where the counts exclude a source, and so whether a region is `clear`."""
