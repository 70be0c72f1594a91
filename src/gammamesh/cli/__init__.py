"""The gammamesh command."""
