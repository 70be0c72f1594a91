"""Turns a region's counts into its decisions."""
