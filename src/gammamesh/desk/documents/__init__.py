"""What a desk writes for people outside the console: evidence packages and reports."""
