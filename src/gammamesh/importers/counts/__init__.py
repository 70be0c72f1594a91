"""The import of count tables: from logged readings to one count a second."""
