"""Accepted backgrounds: what operators have asked for, beside what the regions have logged."""

import math
from collections import defaultdict
from collections.abc import Iterable, Iterator, Mapping, Sequence

from msgspec import structs

from gammamesh.desk.geocoder import ReverseGeocoder
from gammamesh.desk.types.histories import RegionIncidentHistory
from gammamesh.desk.types.records import Record, sort_records
from gammamesh.desk.types.schema import AcceptanceState, AcceptedBackground, UnverifiedRecord
from gammamesh.model.decision import Acceptance, Cause, Decision, Source, UnverifiedItem
from gammamesh.model.tolerances import MIN_DISPLACEMENT_M
from gammamesh.runtime.clock import SiteClock


def format_acceptance_id(key: int) -> str:
    return f"acceptance-{key}"


class AcceptanceRegistry:
    """`logged` maps (region, key) to its last logged state.

    `requests` lists each (region, acceptance) that its region has yet to log. The regions are those
    that can see the circle in the present plan, so one that a split has created is among them.
    An acceptance of an earlier release covers any source in its circle, so the regions for which it
    was not made get only its revocation.
    """

    def __init__(
        self,
        records: Iterable[Record],
        revocations: Iterable[Record],
        logged: Mapping[tuple[int, int], Acceptance],
        geocoder: ReverseGeocoder,
        clock: SiteClock,
    ) -> None:
        self.backgrounds: dict[str, AcceptedBackground] = {}
        self.requests: list[tuple[int, Acceptance]] = []
        self._logged = logged
        revokers = {item.subject: item.operator for item in reversed(sort_records(revocations))}
        acceptances = {key: acceptance for (_, key), acceptance in logged.items()}
        regions: defaultdict[int, set[int]] = defaultdict(set)
        for region, key in logged:
            regions[key].add(region)
        records_by_key = {item.acceptance.key: item for item in records if item.acceptance}
        for key, item in records_by_key.items():
            assert item.acceptance is not None
            acceptances[key] = item.acceptance
            # A peer with a newer plan revision may name regions that this desk lacks.
            regions[key].update(
                one for one in item.regions if one < len(geocoder.geography.layouts)
            )
        revoked_keys = {item.key for item in logged.values() if item.is_revoked}
        for key, acceptance in acceptances.items():
            background_id, record = format_acceptance_id(key), records_by_key.get(key)
            is_revoked = background_id in revokers or key in revoked_keys
            if is_revoked or acceptance.max_strength_cps is not None:
                circle = acceptance.x_m, acceptance.y_m, acceptance.radius_m
                regions[key].update(geocoder.geography.find_observing_regions(*circle))
            states = {region: logged.get((region, key)) for region in sorted(regions[key])}
            request = _build_revocation(acceptance, record) if is_revoked else acceptance
            requests = [
                (region, request)
                for region, state in states.items()
                if state is None or state.is_revoked != is_revoked
            ]
            self.requests += requests
            self.backgrounds[background_id] = AcceptedBackground(
                id=background_id,
                state=_get_state(is_revoked, is_logged=not requests),
                regions=list(states),
                x_m=acceptance.x_m,
                y_m=acceptance.y_m,
                radius_m=acceptance.radius_m,
                location_text=geocoder.describe_position(
                    min(states), acceptance.x_m, acceptance.y_m
                ),
                subject=record.subject if record else "",
                operator=record.operator if record else "",
                text=record.text if record else "",
                created_at=record.created_at
                if record
                else clock.convert_site_time(acceptance.time_s),
                revoked_by=revokers.get(background_id),
            )

    def list_current(self) -> list[AcceptedBackground]:
        return [item for item in self.backgrounds.values() if item.state != "revoked"]

    def is_logged(self, key: int | None, histories: Sequence[RegionIncidentHistory]) -> bool:
        """Return whether `key` is in force in the regions of `histories`, if there are any."""
        is_logged = all((item.region, key) in self._logged for item in histories)
        return bool(histories and is_logged and self.find_in_force([key]))

    def find_in_force(self, keys: Iterable[int | None]) -> AcceptedBackground | None:
        """Return the first of `keys` that is pending or accepted."""
        backgrounds = self._list_backgrounds(keys)
        return next((item for item in backgrounds if item.state in ("pending", "accepted")), None)

    def find_revoker(self, keys: Iterable[int]) -> str | None:
        return next(filter(None, (item.revoked_by for item in self._list_backgrounds(keys))), None)

    def is_any_revoking(self, keys: Iterable[int | None]) -> bool:
        return any(item.state == "revoking" for item in self._list_backgrounds(keys))

    def _list_backgrounds(self, keys: Iterable[int | None]) -> list[AcceptedBackground]:
        ids = (format_acceptance_id(key) for key in keys if key is not None)
        return [self.backgrounds[item] for item in ids if item in self.backgrounds]

    def list_unverified(
        self, decision: Decision, geocoder: ReverseGeocoder
    ) -> Iterator[UnverifiedRecord]:
        region = decision.region
        for item in _list_distinct_items(decision.unverified):
            if any(_is_answered_by(item, source) for source in decision.sources):
                continue
            item_id = f"{region}_{item.since_s}_{item.x_m:.0f}_{item.y_m:.0f}_{item.radius_m:.0f}"
            latitude, longitude = geocoder.geography.convert_to_degrees(item.x_m, item.y_m)
            pending_ids = (
                background.id
                for background in self.backgrounds.values()
                if (background.subject, background.state) == (item_id, "pending")
            )
            yield UnverifiedRecord(
                **structs.asdict(item),
                id=item_id,
                region=region,
                latitude=latitude,
                longitude=longitude,
                location_text=geocoder.describe_position(region, item.x_m, item.y_m),
                acceptance=next(pending_ids, None),
            )


def _is_answered_by(item: UnverifiedItem, source: Source) -> bool:
    """Return whether `item` suspects a source at a position where `source` has since alarmed.

    An item that is newer than `source` is about a further one.
    """
    distance_m = math.dist((item.x_m, item.y_m), (source.x_m, source.y_m))
    return (
        item.cause is Cause.POSSIBLE_SOURCE
        and item.since_s <= source.onset_s
        and distance_m <= max(source.radius_m, MIN_DISPLACEMENT_M)
    )


def _list_distinct_items(items: Sequence[UnverifiedItem]) -> list[UnverifiedItem]:
    """Omit each item that repeats the cause and circle of one with an earlier `since_s`.

    Several of a region's tests can flag one position. Its acceptance waives them all.
    """
    kept: list[UnverifiedItem] = []
    for item in sorted(items, key=lambda item: item.since_s):
        differences_m = (
            math.dist((item.x_m, item.y_m), (other.x_m, other.y_m))
            + abs(item.radius_m - other.radius_m)
            for other in kept
            if other.cause is item.cause
        )
        if min(differences_m, default=math.inf) >= MIN_DISPLACEMENT_M:
            kept.append(item)
    return sorted(kept, key=items.index)


def _build_revocation(acceptance: Acceptance, record: Record | None) -> Acceptance:
    """It names the incident to reopen, also if an earlier release's acceptance did not."""
    if acceptance.max_strength_cps is None and record is not None and record.seen is not None:
        acceptance = structs.replace(acceptance, incidents=(record.subject,), max_strength_cps=0.0)
    return structs.replace(acceptance, is_revoked=True)


def _get_state(is_revoked: bool, is_logged: bool) -> AcceptanceState:
    if is_revoked:
        return "revoked" if is_logged else "revoking"
    return "accepted" if is_logged else "pending"
