"""The HTTP server and its limits on slow clients."""
