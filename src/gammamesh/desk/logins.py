"""Who a bearer token belongs to. Personal logins are operator records, so all desks share them."""

import hashlib
import unicodedata
from typing import NamedTuple, get_args

from gammamesh.desk.credentials import Credentials
from gammamesh.desk.incidents.operator_log import OperatorLog
from gammamesh.desk.incidents.records import Record, Role, sort_records
from gammamesh.desk.schema import Login


class Identity(NamedTuple):
    """`login` is None for the two shared tokens."""

    role: Role
    login: Login | None = None

    def has_role(self, role: Role) -> bool:
        return get_args(Role).index(self.role) >= get_args(Role).index(role)


def hash_token(token: str) -> str:
    """Tokens are 160 random bits, so their digests need no salt or stretching, and no secrecy."""
    return hashlib.sha256(token.encode()).hexdigest()


def _normalize_name(name: str) -> str:
    return " ".join(unicodedata.normalize("NFKC", name).casefold().split())


class LoginDirectory:
    def __init__(self, credentials: Credentials, log: OperatorLog) -> None:
        self._log = log
        self.logins: dict[str, Login] = {}
        self._identities = {
            hash_token(credentials.viewer_token): Identity("viewer"),
            hash_token(credentials.operator_token): Identity("admin"),
        }
        self._index_logins()
        log.listeners.append(self._handle_records)

    def find_identity(self, token: str) -> Identity | None:
        identity = self._identities.get(hash_token(token))
        if identity and identity.login and identity.login.revoked_at is not None:
            return None
        return identity

    def is_shared_token(self, token: str) -> bool:
        identity = self.find_identity(token)
        return identity is not None and identity.login is None

    def has_name(self, name: str) -> bool:
        """Return whether a login that is not revoked has `name`, in any case and spacing."""
        names = (login.name for login in self.logins.values() if login.revoked_at is None)
        return _normalize_name(name) in map(_normalize_name, names)

    def is_login_record(self, record: Record) -> bool:
        return record.kind == "login" or record.subject in self.logins

    def _handle_records(self, records: list[Record]) -> None:
        if any(record.kind in ("login", "revocation") for record in records):
            self._index_logins()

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
            self._identities[record.grant.token_sha256] = Identity(login.role, login)
