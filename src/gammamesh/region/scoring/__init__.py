"""Feeds the log to the engine without blocking consensus."""
