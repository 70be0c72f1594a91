"""Signed links that open one incident on a patrol's phone.

A link carries all that a desk needs to accept it, so a desk that is cut off from the one that
issued it accepts it too. The token is in the URL's fragment, which a browser sends neither to a
server nor as a referrer.
"""

import base64
import hmac

import msgspec

LINK_LIFETIME_S = 24 * 3600
SIGNATURE_SIZE = 16
PAGE_NAME = "patrol.html"


class PatrolLink(msgspec.Struct, frozen=True, array_like=True):
    """`dispatch` is the id under which `patrol` reports. A link without one is read-only."""

    incident: str
    expires_at: int
    dispatch: str | None = None
    patrol: str = ""


class LinkSigner:
    """Rotating `secret` ends all links. Those of another `deployment_id` are invalid."""

    def __init__(self, secret: str, deployment_id: str) -> None:
        self._key = hmac.digest(secret.encode(), f"patrol link {deployment_id}".encode(), "sha256")

    def build_url(self, desk_url: str, link: PatrolLink) -> str:
        payload = msgspec.msgpack.encode(link)
        token = base64.urlsafe_b64encode(payload + self._sign_payload(payload)).rstrip(b"=")
        return f"{desk_url.rstrip('/')}/{PAGE_NAME}#{token.decode()}"

    def verify_token(self, token: str) -> PatrolLink | None:
        """Return the link that `token` encodes, even if it has expired, or None if it is forged."""
        try:
            data = base64.urlsafe_b64decode(token + "==")
        except ValueError:
            return None
        payload, signature = data[:-SIGNATURE_SIZE], data[-SIGNATURE_SIZE:]
        if not hmac.compare_digest(signature, self._sign_payload(payload)):
            return None
        return msgspec.msgpack.decode(payload, type=PatrolLink)

    def _sign_payload(self, payload: bytes) -> bytes:
        return hmac.digest(self._key, payload, "sha256")[:SIGNATURE_SIZE]
