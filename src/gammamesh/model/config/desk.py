"""The [desk] table."""

from gammamesh.model.config.section import Positive, Section


class DeskConfig(Section, frozen=True):
    escalation_s: Positive = 60.0
