"""A region's log: its entries, its applied state, its storage and its repair."""
