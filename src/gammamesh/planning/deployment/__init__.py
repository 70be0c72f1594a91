"""Process plans, keys and service units."""
