"""What the desk sends to other systems."""
