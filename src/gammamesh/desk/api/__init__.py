"""The desk's HTTP API. Every handler is a coroutine, so it sees the desk between two steps."""
