"""What `replay` reports: a summary of its decisions and health, as text and as a page."""
