"""What a notification says about an incident, reduced to what is worth another when it changes.

A summary is a function of decisions and records only, so desks that hold the same ones agree.
"""

import msgspec


class Summary(msgspec.Struct, frozen=True, kw_only=True):
    """`outcome` is a disposition, `accepted`, or null. `estimate` is (history key, sequence).

    `renewal_count` rises while an alert stands, so that its CAP message never expires.
    """

    outcome: str | None
    dispositions: tuple[str, ...]
    known_source: str | None
    is_lost: bool
    estimate: tuple[str, int]
    merged_incidents: tuple[str, ...]
    renewal_count: int

    @property
    def is_all_clear(self) -> bool:
        return self.outcome not in (None, "threat")


class Notification(msgspec.Struct, frozen=True, kw_only=True):
    """An outgoing message about an incident. Those of release 0.1.0 have no `summary`.

    `alarm_id` names the incident's last period of needing attention. `sent_at` is the CAP time,
    which is the same on every desk that uses `key`. `is_sent`: it goes to the webhook.
    `is_simulated`: the site had simulated detectors, which a drill does not imply.
    `subscription_id` is a digest of the webhook's settings, which earlier releases did not store.
    """

    key: str
    incident: str
    event: str
    created_at: float
    cap_reference: str
    summary: Summary | None = None
    alarm_id: str | None = None
    sent_at: int = 0
    is_sent: bool = False
    is_simulated: bool = False
    subscription_id: str | None = None

    @property
    def is_all_clear(self) -> bool:
        return self.summary is not None and self.summary.is_all_clear

    def list_incident_ids(self) -> tuple[str, ...]:
        """Return its incident, and the ids that have merged into that."""
        return self.incident, *(self.summary.merged_incidents if self.summary else ())
