"""The version of all messages between processes, over the radio and between desks."""

from gammamesh.model.errors import ProtocolError

PROTOCOL_VERSION = 2
"""Increment it in a release that changes a message. Releases up to 0.4.0 send none."""


class PeerVersionError(ProtocolError):
    """An authentic handshake has another `version`, which is None if the peer sent none."""

    def __init__(self, version: int | None) -> None:
        super().__init__(f"protocol version {version} differs from {PROTOCOL_VERSION}")
        self.version = version


def describe_version_mismatch(peer_name: str, peer_version: int | None, own_name: str) -> str:
    """Return why `own_name` refuses a peer. `peer_version` is None if the peer sent none."""
    peer_text = f"uses protocol version {peer_version}"
    if peer_version is None:
        peer_text = "runs release 0.4.0 or earlier"
    outdated_name = peer_name if (peer_version or 0) < PROTOCOL_VERSION else own_name
    return (
        f"{own_name} uses protocol version {PROTOCOL_VERSION} and refuses {peer_name}, "
        f"which {peer_text}. Upgrade {outdated_name}."
    )
