"""The [desk] table."""

from typing import Annotated, Literal

from msgspec import Meta

from gammamesh.model.config.section import Positive, Section

NoticeEvent = Literal["opened", "updated", "escalated", "signal_lost", "disposition"]
HttpUrl = Annotated[str, Meta(pattern=r"^https?://[A-Za-z0-9.\[\]:_-]+(/\S*)?$")]


class DeskConfig(Section, frozen=True):
    """`tile_url` is a Web Mercator template with {z}, {x} and {y}; it needs a site CRS.

    `sender` names this installation in CAP messages.
    `instruction` is the site's procedure, shown with every alarm.
    `exercise` makes a plan an exercise even if none of its detectors is simulated.
    """

    site_name: str = "gammamesh"
    sender: Annotated[str, Meta(pattern=r"^[A-Za-z0-9.@_-]+$")] = "gammamesh"
    instruction: str = "Send a survey team with a handheld identifier to the circle."
    escalation_s: Positive = 60.0
    webhook_url: HttpUrl | None = None
    webhook_events: tuple[NoticeEvent, ...] = (
        "opened",
        "updated",
        "escalated",
        "signal_lost",
        "disposition",
    )
    tile_url: HttpUrl | None = None
    tile_attribution: str = ""
    exercise: bool = False
