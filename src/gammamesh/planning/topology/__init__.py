"""Regions, radio routes and coverage of a site."""
