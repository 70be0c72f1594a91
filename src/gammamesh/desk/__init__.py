"""The decision mirror, HTTP API, console and exports."""
