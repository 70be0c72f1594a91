"""Readers of site, count, hosts and configuration files."""
