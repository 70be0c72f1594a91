"""Waits until regions have all their nodes, whole archives and fresh readings."""

import time
from collections.abc import Callable
from contextlib import closing

from gammamesh.desk.client import DeskClient
from gammamesh.model.errors import InputError

POLL_INTERVAL_S = 0.5
MAX_EVIDENCE_AGE_S = 10.0
STABLE_S = 16.0
"""A leader detects a stopped node after 7 s, and reports that within 4 s more, given no loss."""


def wait_until_ready(
    connect: Callable[[], DeskClient], region: int | None, timeout_s: float
) -> str | None:
    """Return None once `region`, or every region, has been ready for STABLE_S, else the cause.

    Each poll calls `connect`, because a desk that restarts may change its URL.
    """
    unready_at = started_at = time.monotonic()
    while True:
        try:
            with closing(connect()) as client:
                cause = _find_unready_reason(client, region)
        except InputError as error:
            cause = str(error)
        now = time.monotonic()
        if cause is None and now - unready_at >= STABLE_S:
            return None
        if cause is not None:
            if now - started_at >= timeout_s:
                return cause
            unready_at = now
        time.sleep(POLL_INTERVAL_S)


def _find_unready_reason(client: DeskClient, region: int | None) -> str | None:
    statuses = client.get_json("/api/regions")
    if region is not None and region >= len(statuses):
        return f"no region {region}: regions are 0 to {len(statuses) - 1}"
    for status, health in zip(statuses, client.get_json("/api/health")["regions"], strict=False):
        if region not in (None, status["region"]):
            continue
        if status["leader"] is None:
            return f"region {status['region']} has no leader"
        if not status["is_complete"]:
            return f"this desk has yet to fetch the decisions of region {status['region']}"
        if not health["is_current"]:
            return f"the leader of region {status['region']} does not report to this desk"
        for node in health["nodes"]:
            if node["state"] not in ("leader", "follower"):
                return f"{node['name']} of region {status['region']} is {node['state']}"
            if count := node["missing_archive_count"]:
                return f"{node['name']} of region {status['region']} lacks {count} archive entries"
        if status["evidence_age_s"] is None or status["evidence_age_s"] > MAX_EVIDENCE_AGE_S:
            return f"region {status['region']} has no recent reading"
    return None
