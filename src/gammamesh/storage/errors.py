"""Disk failures. After any of them, close the file and open it again later."""


class StorageError(Exception):
    """A read or write failed. Nothing in the failed transaction may be treated as durable."""


class DiskFullError(StorageError):
    """The disk or quota is full. The stored data is intact."""


class CorruptStorageError(StorageError):
    """The file is damaged. Closing it sets it aside, so the next open starts empty."""
