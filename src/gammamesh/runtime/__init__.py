"""Sockets, processes and the launcher."""
