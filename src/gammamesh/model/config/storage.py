"""The [storage] table."""

from gammamesh.model.config.section import Positive, Section


class StorageConfig(Section, frozen=True):
    retention_days: Positive = 30.0
