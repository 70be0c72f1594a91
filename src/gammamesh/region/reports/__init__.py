"""Answers the desks."""
