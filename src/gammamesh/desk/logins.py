"""Who a bearer token belongs to. Personal logins are operator records, so all desks share them."""

import hashlib
import hmac
import unicodedata
from typing import NamedTuple, get_args

from msgspec import structs

from gammamesh.desk.credentials import Credentials
from gammamesh.desk.incidents.operator_log import OperatorLog
from gammamesh.desk.sessions import (
    Session,
    create_session,
    list_sign_outs,
    parse_session,
    sign_session,
)
from gammamesh.desk.types.records import Record, RecordKind, Role, sort_records
from gammamesh.desk.types.schema import Conflict, Login

SESSION_KINDS = ("operator_name", "sign_out")
IDENTITY_KINDS: tuple[RecordKind, ...] = (
    "login",
    "revocation",
    "handover",
    "operator_name",
    "sign_out",
)
"""The records that can change the name or role of a session."""


class Identity(NamedTuple):
    """`login` is None for the two shared tokens, and `session` for a token that is no session's."""

    role: Role
    login: Login | None = None
    session: Session | None = None

    def has_role(self, role: Role) -> bool:
        return get_args(Role).index(self.role) >= get_args(Role).index(role)


def hash_token(token: str) -> str:
    """Tokens are 160 random bits, so their digests need no salt or stretching, and no secrecy."""
    return hashlib.sha256(token.encode()).hexdigest()


def _normalize_name(name: str) -> str:
    return " ".join(unicodedata.normalize("NFKC", name).casefold().split())


def _describe_late_action(record: Record, ending: Record) -> Conflict:
    cause = "signing out" if ending.kind == "sign_out" else "the login was revoked"
    action = record.disposition or record.kind.replace("_", " ")
    subject = record.grant.name if record.grant else record.subject
    summary = f"{action} {subject}".strip()
    return Conflict(
        id=f"conflict.late.{record.id}",
        title=f"{record.operator} acted after {cause}",
        detail=(
            f"Desk {record.desk} did not know that yet, and recorded: {summary}. "
            "It is in force. Check it, and correct it if need be."
        ),
        overruled=structs.replace(record, grant=None),
        standing=ending,
        is_void=False,
    )


class LoginDirectory:
    def __init__(self, credentials: Credentials, secret: str, log: OperatorLog) -> None:
        self._log = log
        self.logins: dict[str, Login] = {}
        self.late_actions: list[Conflict] = []
        """The actions that a desk took from a login or session that another had already ended."""
        self._secret = secret
        self._token_hashes = {
            "viewer": hash_token(credentials.viewer_token),
            "operator": hash_token(credentials.operator_token),
        }
        """By a session's `credential`."""
        self._identities = {
            self._token_hashes["viewer"]: Identity("viewer"),
            self._token_hashes["operator"]: Identity("admin"),
        }
        self._endings: dict[str | None, Record] = {}
        """The first revocation of each login, and the first sign-out of each session."""
        self._index_logins()
        self._index_late_actions()
        log.listeners.append(self._handle_records)

    def find_identity(self, token: str) -> Identity | None:
        """Return None unless `token` is valid now."""
        identity = self._identities.get(hash_token(token)) or self.verify_session(token)
        if identity is None or (identity.login and identity.login.revoked_at is not None):
            return None
        return (
            None if identity.session and list_sign_outs(self._log, identity.session) else identity
        )

    def verify_session(self, token: str) -> Identity | None:
        """Return the identity of a session's `token`, even if it has ended."""
        session = parse_session(token)
        if session is None or session.credential not in self._token_hashes:
            return None
        if not hmac.compare_digest(token.encode(), self._sign_session(session).encode()):
            return None
        return self._identities[self._token_hashes[session.credential]]._replace(session=session)

    def create_session_token(self, identity: Identity, browser: str) -> str:
        shared_credential = "operator" if identity.has_role("operator") else "viewer"
        credential = identity.login.id if identity.login else shared_credential
        return self._sign_session(create_session(self._log, credential, browser))

    def _sign_session(self, session: Session) -> str:
        """Rotating the operator token ends all sessions, and rotating the viewer token its own."""
        return sign_session(session, self._secret + self._token_hashes[session.credential])

    @property
    def has_operators(self) -> bool:
        """Whether a login may act. The shared token then may not, since it proves no name."""
        return any(
            item.role != "viewer" and item.revoked_at is None for item in self.logins.values()
        )

    def count_identity_records(self) -> int:
        return sum(len(self._log.by_kind[kind]) for kind in IDENTITY_KINDS)

    def is_shared_token(self, token: str) -> bool:
        identity = self.find_identity(token)
        return identity is not None and identity.login is None and identity.session is None

    def has_name(self, name: str) -> bool:
        """Return whether a login that is not revoked has `name`, in any case and spacing."""
        names = (login.name for login in self.logins.values() if login.revoked_at is None)
        return _normalize_name(name) in map(_normalize_name, names)

    def is_login_record(self, record: Record) -> bool:
        return record.kind in ("login", *SESSION_KINDS) or record.subject in self.logins

    def _handle_records(self, records: list[Record]) -> None:
        if any(record.kind in ("login", "revocation") for record in records):
            self._index_logins()
        if any(self._is_ending(record) or self._find_ending(record) for record in records):
            self._index_late_actions()

    def _is_ending(self, record: Record) -> bool:
        is_revocation = record.kind == "revocation" and record.subject in self.logins
        return is_revocation or record.kind == "sign_out"

    def _find_ending(self, record: Record) -> Record | None:
        """Return the revocation or sign-out that `record` was made in spite of."""
        endings = filter(None, map(self._endings.get, (record.login, record.session)))
        return next((item for item in endings if item.created_at < record.created_at), None)

    def _index_late_actions(self) -> None:
        endings = sort_records(filter(self._is_ending, self._log.records))
        self._endings = {item.subject: item for item in reversed(endings)}
        self.late_actions = [
            _describe_late_action(record, ending)
            for record in self._log.records
            if record.kind != "repeat" and (ending := self._find_ending(record))
        ]

    def _index_logins(self) -> None:
        for record in sort_records(self._log.by_kind["login"]):
            assert record.grant is not None, "a login record has a grant"
            revocation = self._log.find_record(record.id, "revocation")
            login = self.logins[record.id] = Login(
                id=record.id,
                name=record.grant.name,
                role=record.grant.role,
                created_at=record.created_at,
                created_by=record.operator,
                revoked_at=revocation.created_at if revocation else None,
            )
            self._token_hashes[record.id] = record.grant.token_sha256
            self._identities[record.grant.token_sha256] = Identity(login.role, login)
