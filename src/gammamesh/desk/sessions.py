"""Console sessions. A browser exchanges its token for one, and a sign-out record ends it.

A session's token is signed, so every desk accepts it without a record of the sign-in. Only a
sign-out, and the name under a shared token, are records.
"""

import hmac
import itertools
from typing import NamedTuple

from gammamesh.desk.incidents.operator_log import OperatorLog
from gammamesh.desk.types.records import Record, list_current_records, sort_records

SHARED_CREDENTIALS = ("viewer", "operator")
SEPARATOR = "."
"""No other token contains it."""


class Session(NamedTuple):
    """`credential` is a login's id, or one of SHARED_CREDENTIALS. `browser` is a random id.

    `generation` counts the earlier sign-outs. The name record `previous_name_id` precedes the
    sign-in, so it is another person's.
    """

    credential: str
    browser: str
    generation: str
    previous_name_id: str = ""

    @property
    def id(self) -> str:
        """It is the same in all browsers of a login, and in all tabs with a shared token."""
        browser = self.browser if self.credential in SHARED_CREDENTIALS else ""
        return f"session.{self.credential}.{browser}.{self.generation}"


def sign_session(session: Session, secret: str) -> str:
    payload = SEPARATOR.join(session)
    return payload + SEPARATOR + hmac.digest(secret.encode(), payload.encode(), "sha256").hex()


def parse_session(token: str) -> Session | None:
    """Return the session that `token` claims to be. Its signature is not checked."""
    *fields, _ = token.split(SEPARATOR)
    return Session(*fields) if len(fields) == len(Session._fields) else None


def create_session(log: OperatorLog, credential: str, browser: str) -> Session:
    sessions = (Session(credential, browser, str(index)) for index in itertools.count())
    session = next(item for item in sessions if not list_sign_outs(log, item))
    names = _list_name_records(log, session)
    return session._replace(previous_name_id=names[-1].id if names else "")


def list_sign_outs(log: OperatorLog, session: Session) -> list[Record]:
    return [item for item in log.by_subject.get(session.id, ()) if item.kind == "sign_out"]


def find_session_name(log: OperatorLog, session: Session) -> str | None:
    """Return the name in force. It lapses when its owner signs a handover or signs out anywhere."""
    names = _list_name_records(log, session)
    if not names or names[-1].id == session.previous_name_id:
        return None
    name = names[-1].operator
    return name if set(_list_departure_ids(log, name)) <= set(names[-1].supersedes) else None


def list_superseded_ids(log: OperatorLog, session: Session, name: str) -> tuple[str, ...]:
    """Return the `supersedes` of a record that puts `name` in force."""
    return (
        *(item.id for item in _list_name_records(log, session)),
        *_list_departure_ids(log, name),
    )


def _list_name_records(log: OperatorLog, session: Session) -> list[Record]:
    records = log.by_subject.get(session.id, ())
    return list_current_records(item for item in records if item.kind == "operator_name")


def _list_departure_ids(log: OperatorLog, name: str) -> list[str]:
    """Return each desk's last handover or sign-out by `name`, since desks' clocks may differ."""
    records = (*log.by_kind["handover"], *log.by_kind["sign_out"])
    departures = sort_records(item for item in records if item.operator == name)
    return list({item.desk: item.id for item in departures}.values())
