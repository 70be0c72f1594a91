"""Scores logged counts of a whole site without a cluster, and reports the result."""
