"""Finds new changes in the counts, and tests whether each is a source."""
