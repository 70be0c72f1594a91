"""Counts the sources that are in a known source's area at the same time."""

import itertools
import math
from collections import defaultdict
from collections.abc import Iterator, Sequence

from gammamesh.desk.incidents.acceptances import format_acceptance_id
from gammamesh.desk.incidents.registration import (
    Registration,
    get_interval_s,
    is_backdated,
    list_inside_flags,
    list_tested_estimates,
    precedes_record,
    was_seen,
)
from gammamesh.desk.types.estimates import Estimate, has_risen
from gammamesh.desk.types.histories import RegionIncidentHistory, are_distinct
from gammamesh.desk.types.history_index import HistoryIndex
from gammamesh.desk.types.limits import KnownSourceLimits
from gammamesh.desk.types.revisions import Change
from gammamesh.model.tolerances import is_displaced

MIN_REST_S = 10
"""A rise sooner after a source was first seen at its position is a part of its arrival."""


def list_count_violations(
    registration: Registration, histories: Sequence[RegionIncidentHistory], index: HistoryIndex
) -> Iterator[tuple[str, Change]]:
    """Count the incidents in the area at each arrival, then with each further rise as one more."""
    limits = registration.limits
    start_s = get_interval_s(histories)[0]
    end_s = min(get_interval_s(histories)[1], _find_exit_s(limits, histories))
    if registration.seen is not None and was_seen(registration, histories):
        start_s = max(start_s, registration.seen.estimate.time_s)
    visits, rises, onsets_s = [], dict[Estimate, float](), []
    incident_ids = index.list_nearby_in_time(start_s, end_s) | index.list_accepted_ids()
    concurrent_keys = {key for item in histories for key in item.concurrent_keys}
    incident_ids |= {index.list_members(key.rpartition("@")[0])[0] for key in concurrent_keys}
    seen_ids = registration.seen.list_incident_ids() if registration.seen else []
    seen_ids, bounds_m = [index.list_members(key)[0] for key in seen_ids], limits.get_bounds_m()
    incidents = (
        index.list_histories(key)
        for key in incident_ids
        if key in seen_ids or index.may_be_inside(key, bounds_m)
    )
    for other in (part for item in incidents for part in split_sources(item)):
        stays = list(_list_counted_intervals(registration, other))
        if any(item.key in concurrent_keys for item in other):
            stays = [(start_s, end_s)]
        if stays := [item for item in stays if item[0] < end_s and start_s < item[1]]:
            estimates = list_tested_estimates(registration, other)
            if any(list_inside_flags(limits, estimates)):
                received_at = min(item.opening.received_at for item in other)
                exit_s = _find_exit_s(limits, other)
                visits += [(max(a, start_s), min(b, exit_s), received_at) for a, b in stays]
                rises |= {
                    rise: min(last_s, exit_s)
                    for rise, last_s in _list_rises(registration, other).items()
                }
                onsets_s.append(min(item.first_s for item in other))
    if excess := _find_excess(visits, limits.source_count):
        count, time_s, received_at = excess
        text = f"{count} sources where {limits.name} has {limits.source_count}"
        if registration.current_limits.source_count != limits.source_count:
            text = f"{count} sources where {limits.name} had {limits.source_count} before its edit"
        yield "count", Change(time_s, received_at, text)
        return
    for rise, last_s in rises.items():
        # One arrival can be a rise at several incidents, and become an incident of its own.
        risen_s = min(rise.risen_s, rise.time_s)  # After a step back, `risen_s` only keeps order.
        if all(abs(risen_s - onset_s) >= MIN_REST_S for onset_s in onsets_s):
            visits.append((max(rise.time_s, start_s), last_s, rise.received_at))
            onsets_s.append(risen_s)
    if excess := _find_excess([item for item in visits if item[0] < end_s], limits.source_count):
        text = f"The counts have risen again, which may be a further source at {limits.name}"
        yield "rise", Change(*excess[1:], text)


def _find_departure_s(
    registration: Registration, histories: Sequence[RegionIncidentHistory]
) -> float:
    """Return when a source stops counting. An acceptance ends its incident, but it stays there.

    A background is not the registered source if it precedes the registration, or if that is
    recurring and was not made for it.
    """
    end_s = get_interval_s(histories)[1]
    keys = [item.acceptance_key for item in histories if item.acceptance_key is not None]
    if not keys:
        return end_s
    is_earlier = all(
        end_s <= registration.first_s if precedes is None else precedes
        for precedes in (precedes_record(item, registration.first_record) for item in histories)
    )
    is_other_source = is_earlier or registration.limits.is_recurring
    if is_other_source and not was_seen(registration, histories):
        return end_s
    times_s = registration.revocation_times_s
    return max(end_s, *(times_s.get(format_acceptance_id(key), math.inf) for key in keys))


def _find_exit_s(limits: KnownSourceLimits, histories: Sequence[RegionIncidentHistory]) -> float:
    """Return since when a source has been outside the area with its whole 95% circle, or infinity.

    A history that has ended inside it does not count if another has outlasted it.
    """
    last_end_s, exits_s = get_interval_s(histories)[1], []
    for history in histories:
        distances_m = limits.measure_distances_m([(i.x_m, i.y_m) for i in history.estimates])
        exit_s = history.end_s if history.end_s < last_end_s else math.inf
        for item, distance_m in zip(history.estimates[::-1], distances_m[::-1], strict=True):
            if distance_m <= item.radius_m:
                break
            exit_s = item.time_s
        exits_s.append(exit_s)
    return max(exits_s)


def _list_counted_intervals(
    registration: Registration, histories: Sequence[RegionIncidentHistory]
) -> Iterator[tuple[float, float]]:
    """Yield when a source counts: also while unlisted, except as a background that does not."""
    acceptance_times_s = {time_s for item in histories for time_s in item.list_acceptance_times_s()}
    start_s = get_interval_s(histories)[0]
    intervals = sorted((part.start_s, part.end_s) for item in histories for part in item.intervals)
    end_s = intervals[0][1]
    for next_start_s, next_end_s in intervals[1:]:
        is_other_source = registration.limits.is_recurring or end_s <= registration.first_s
        is_background = end_s < next_start_s and end_s in acceptance_times_s
        if is_background and is_other_source and not was_seen(registration, histories):
            yield start_s, end_s
            start_s = next_start_s
        end_s = max(end_s, next_end_s)
    yield start_s, _find_departure_s(registration, histories)


def _list_rises(
    registration: Registration, histories: Sequence[RegionIncidentHistory]
) -> dict[Estimate, float]:
    """Return each further rise at a source that had stood, with the time until which it lasts."""
    rises: dict[Estimate, float] = {}
    for history in histories:
        for before, after in itertools.pairwise(list_tested_estimates(registration, [history])):
            is_new = has_risen(before, after) and all(
                has_risen(item, after) or has_risen(after, item) for item in rises
            )
            if is_new and any(
                (item.time_s + MIN_REST_S <= after.risen_s or is_backdated(item, after))
                and not is_displaced(item, before)
                for item in history.estimates
            ):
                falls_s = (
                    item.time_s
                    for item in history.estimates
                    if item.sequence > after.sequence
                    and item.time_s > after.time_s
                    and item.strength_high_cps < after.strength_low_cps
                    and item.strength_low_cps <= before.strength_high_cps
                )
                rises[after] = min(falls_s, default=_find_departure_s(registration, histories))
    return rises


def split_sources(histories: Sequence[RegionIncidentHistory]) -> list[list[RegionIncidentHistory]]:
    """Return the histories of each source that has merged into one incident."""
    by_id: defaultdict[str, list[RegionIncidentHistory]] = defaultdict(list)
    for item in histories:
        by_id[item.source.incident].append(item)
    sources: list[list[RegionIncidentHistory]] = []
    for members in by_id.values():
        for source in sources:
            if not any(itertools.starmap(are_distinct, itertools.product(source, members))):
                source += members
                break
        else:
            sources.append(members)
    return sources


def _find_excess(
    visits: Sequence[tuple[float, float, float]], max_count: int
) -> tuple[int, float, float] | None:
    """Return (count, time_s, received_at) of the first arrival that exceeds `max_count`."""
    for time_s, _, received_at in sorted(visits):
        if (count := sum(first_s <= time_s < last_s for first_s, last_s, _ in visits)) > max_count:
            return count, time_s, received_at
    return None
