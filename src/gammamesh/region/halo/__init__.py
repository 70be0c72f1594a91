"""Exchanges border readings and open incidents with adjacent regions."""
