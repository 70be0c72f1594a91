"""What an engine has learned, its stored form, and the migrations of that form."""
