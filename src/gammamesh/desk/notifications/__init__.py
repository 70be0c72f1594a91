"""Webhook notifications and CAP messages."""
