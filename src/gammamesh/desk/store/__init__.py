"""The desk's files."""
