"""The versions of the messages between processes."""

from gammamesh.model.address import is_detector
from gammamesh.model.errors import ProtocolError

PROTOCOL_VERSION = 2
"""Of a detector's links and of a desk's HTTP API. Releases up to 0.4.0 send none."""
NODE_PROTOCOL_VERSION = 3
"""Of the links among nodes and desks. Increment it in a release that changes their messages."""


class PeerVersionError(ProtocolError):
    """An authentic handshake has another `version`, which is None if the peer sent none."""

    def __init__(self, version: int | None) -> None:
        super().__init__(f"protocol version {version} is refused")
        self.version = version


def get_link_version(address: int, peer: int) -> int:
    return PROTOCOL_VERSION if is_detector(min(address, peer)) else NODE_PROTOCOL_VERSION


def describe_version_mismatch(
    peer_name: str, peer_version: int | None, own_name: str, own_version: int = PROTOCOL_VERSION
) -> str:
    """Return why `own_name` refuses a peer. `peer_version` is None if the peer sent none."""
    peer_text = f"uses protocol version {peer_version}"
    if peer_version is None:
        peer_text = "runs release 0.4.0 or earlier"
    outdated_name = peer_name if (peer_version or 0) < own_version else own_name
    return (
        f"{own_name} uses protocol version {own_version} and refuses {peer_name}, "
        f"which {peer_text}. Upgrade {outdated_name}."
    )
