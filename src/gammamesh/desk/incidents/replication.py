"""What a desk may lack of the regions' decisions and of its peers' records."""

from collections.abc import Callable, Sequence
from typing import NamedTuple


class ReplicationStatus(NamedTuple):
    """The status for some regions. The defaults are those of a desk that lacks nothing.

    `is_current`: quorums have confirmed that this desk has all their decisions. `is_catching_up`:
    it is fetching some. `is_previewed`: it is, and shows the newest of each such region.
    `is_refetching`: it lacks some that it had published before its start.
    `is_awaiting_first_fetch`: one has not been current since the start, but is expected to be.
    `are_peers_checked`: it has read all its peers' records, or has failed to.
    `is_peer_ahead`: a peer has reported a newer decision of one. `may_peer_be_ahead`: a peer has a
    newer decision of any region of the site, or does not answer. `is_superseded`: a peer that
    answers is ahead in one of which this desk has neither all decisions nor a preview.
    """

    is_current: bool = True
    is_catching_up: bool = False
    is_previewed: bool = False
    is_refetching: bool = False
    is_awaiting_first_fetch: bool = False
    are_peers_checked: bool = True
    is_peer_ahead: bool = False
    may_peer_be_ahead: bool = False
    is_superseded: bool = False


ReplicationReader = Callable[[Sequence[int]], ReplicationStatus]
