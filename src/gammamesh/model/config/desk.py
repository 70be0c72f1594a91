"""The [desk] table."""

import re
from typing import Annotated, Literal
from urllib.parse import unquote

from msgspec import Meta

from gammamesh.model.config.section import Positive, Section

NotificationEvent = Literal["opened", "updated", "escalated", "signal_lost", "disposition"]
URL_PATTERN = re.compile(
    r"(?P<scheme>https?://)((?P<credentials>[^\s/?#]*)@)?(?P<rest>[A-Za-z0-9.\[\]:_-]+([/?]\S*)?)\n?"
)
TAK_URL_PATTERN = re.compile(
    r"(tls|ssl|tcp)://([A-Za-z0-9._-]+|\[[0-9A-Fa-f:]+\]):(?P<port>[0-9]{1,5})/?"
)


class DeskConfig(Section, frozen=True):
    """`tile_url` is a Web Mercator template with {z}, {x} and {y}; it needs a site CRS.

    `sender` names this installation in CAP messages.
    `instruction` is the site's procedure, shown with every alarm.
    `webhook_url` may have `user:password@`, which is sent as HTTP Basic authentication.
    `tak_url` is the streaming port of a TAK server, which gets a marker for each incident.
    `exercise` makes a plan an exercise even if none of its detectors is simulated.
    """

    site_name: str = "gammamesh"
    sender: Annotated[str, Meta(pattern=r"^[A-Za-z0-9.@_-]+$")] = "gammamesh"
    instruction: str = "Send a survey team with a handheld identifier to the circle."
    escalation_s: Positive = 60.0
    webhook_url: str | None = None
    webhook_events: tuple[NotificationEvent, ...] = (
        "opened",
        "updated",
        "escalated",
        "signal_lost",
        "disposition",
    )
    tile_url: str | None = None
    tile_attribution: str = ""
    exercise: bool = False
    webhook_timeout_s: Annotated[float, Meta(ge=0.1, le=600)] = 30.0
    tak_url: str | None = None

    def __post_init__(self) -> None:
        """A message never quotes a URL, which may contain a secret."""
        for name, url in ("webhook_url", self.webhook_url), ("tile_url", self.tile_url):
            if url is not None and not URL_PATTERN.fullmatch(url):
                raise ValueError(
                    f"{name}: expected a URL such as https://HOST/PATH, without spaces. "
                    "In a password, write / as %2F, ? as %3F, # as %23 and a space as %20"
                )
        if self.tak_url is not None:
            match = TAK_URL_PATTERN.fullmatch(self.tak_url)
            if match is None or not 0 < int(match["port"]) < 1 << 16:
                raise ValueError(
                    "tak_url: expected tls://HOST:PORT, or tcp://HOST:PORT on loopback"
                )
        if self.tile_url is not None and split_credentials(self.tile_url)[1] is not None:
            raise ValueError("tile_url: remove user:password@, since every console gets this URL")


def split_credentials(url: str) -> tuple[str, tuple[str, str] | None]:
    """Return `url` without its `user:password@`, and those two, percent-decoded."""
    match = URL_PATTERN.fullmatch(url)
    if match is None or match["credentials"] is None:
        return url, None
    user, _, password = match["credentials"].partition(":")
    return match["scheme"] + match["rest"], (unquote(user), unquote(password))
