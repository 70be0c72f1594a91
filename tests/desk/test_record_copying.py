"""A desk copies its peer's records in small pages, and continues where it stopped."""

import shutil

import pytest

from gammamesh.desk.incidents.peers import PeerFollower
from gammamesh.desk.outbound import RequestError
from gammamesh.desk.types.cursor import RecordCursor
from tests.desk.scripted_desk import build_plan, wait_until

RECORD_COUNT = 100


def add_records(desk, count=RECORD_COUNT, label="a"):
    build_record = desk.desk.log.build_record
    texts = (f"{label}{index}" for index in range(count))
    desk.merge_records([build_record("handover", "", "A", id_, text="x" * 4000) for id_ in texts])


def wait_for_copy(source, follower):
    wait_until(lambda: source.desk.log.by_id.keys() <= follower.desk.log.by_id.keys(), 20)


class Link:
    """Fails each request whose number is in `failures`, and records the sizes of the answers."""

    def __init__(self, monkeypatch):
        async def fetch_document(follower, path, **parameters):
            body = await fetch(follower, path, **parameters)
            if path == "/api/records":
                self.sizes.append(len(body))
                if len(self.sizes) in self.failures:
                    raise RequestError("the link is down")
            return body

        self.sizes, self.failures, fetch = [], (), PeerFollower.fetch_document
        monkeypatch.setattr(PeerFollower, "fetch_document", fetch_document)
        monkeypatch.setattr("gammamesh.desk.incidents.peers.RETRY_INTERVAL_S", 0.01)
        monkeypatch.setattr("gammamesh.desk.service.CHECKPOINT_INTERVAL_S", 0.05)


@pytest.fixture
def link(monkeypatch):
    return Link(monkeypatch)


@pytest.fixture
def follower(create_desk, desk, link):
    return create_desk(plan=build_plan(desk_index=1), peer_urls=(desk.url,))


def test_a_copy_over_a_failing_link_sends_small_pages_and_ends(desk, follower, link):
    add_records(desk)
    link.failures = range(2, 10**6, 2)
    wait_for_copy(desk, follower.start())
    assert max(link.sizes) < 40_000
    assert len(desk.get_json("/api/records")["records"]) == RECORD_COUNT


def test_a_copy_continues_after_both_desks_restart(desk, follower, link):
    add_records(desk)
    wait_for_copy(desk, follower.start())
    store, cursors = (
        follower.desk.store,
        {desk.url: RecordCursor(desk.desk.log.get_digest(RECORD_COUNT), RECORD_COUNT)},
    )
    wait_until(lambda: store._load_state(0).peer_cursors == cursors)
    follower.stop()
    desk.restart()
    link.sizes.clear()
    add_records(desk, 1, "b")
    wait_for_copy(desk, follower.start())
    assert sum(link.sizes) < 10_000


def test_a_peer_with_other_records_is_copied_from_its_first(desk, follower):
    add_records(desk, 5)
    wait_for_copy(desk, follower.start())
    desk.stop()
    shutil.rmtree(desk.directory)
    follower.desk.peers[0]._headers, headers = {}, follower.desk.peers[0]._headers
    add_records(desk.start(), 8, "b")
    follower.desk.peers[0]._headers = headers
    wait_for_copy(desk, follower)


def test_a_page_that_ends_the_peers_records_renews_the_check(desk, follower, monkeypatch):
    """Logins wait once the check has lapsed, and steady records leave no poll empty."""
    monkeypatch.setattr("gammamesh.desk.incidents.peers.WAIT_S", 30)
    monkeypatch.setattr("gammamesh.desk.incidents.peers.TIMEOUT_S", 60)
    (peer,) = follower.start().desk.peers
    wait_until(lambda: peer.is_checked)
    checked_at = peer._checked_at
    add_records(desk, 1)
    wait_until(lambda: peer._checked_at > checked_at, 20)
