"""The values that the desk stores and serves, and the pure functions on them."""
