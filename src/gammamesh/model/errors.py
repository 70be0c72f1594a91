"""Exceptions that cross package boundaries."""


class InputError(Exception):
    """A user's file or option is invalid. The message names the file, line and cause."""


class UnavailableError(InputError):
    """A port, device or directory that the user named cannot be used now, but may be later."""


class ProtocolError(Exception):
    """A peer's message is malformed. The receiver counts and drops it."""
