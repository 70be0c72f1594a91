"""The site's attention state: every condition, most dangerous first, and the one sound."""

import itertools
import math
from collections import defaultdict
from collections.abc import Collection, Iterable, Iterator, Sequence
from typing import get_args

from gammamesh.desk.types.schema import (
    Condition,
    Incident,
    RegionCounts,
    RegionStatusRecord,
    SiteAttention,
    Sound,
)
from gammamesh.desk.types.wording import (
    CAUSE_TEXTS,
    FAULT_CAVEAT,
    REASON_TEXTS,
    format_radius,
    format_strength,
    name_regions,
)
from gammamesh.model.decision import Cause, Reason, Verdict

CAUSE_ORDER = (
    Cause.POSSIBLE_SOURCE,
    Cause.OUTAGE,
    Cause.DETECTOR,
    Cause.OBSTRUCTION,
    Cause.STRONG_NEIGHBOR,
    Cause.RAIN,
    Cause.STARTUP,
)
CAUSE_TITLES = {
    Cause.POSSIBLE_SOURCE: "possible source",
    Cause.OUTAGE: "interruption",
    Cause.DETECTOR: "detector faults",
    Cause.OBSTRUCTION: "obstruction",
    Cause.STRONG_NEIGHBOR: "strong source nearby",
    Cause.RAIN: "rain",
    Cause.STARTUP: "gathering evidence",
}
MAX_NAMED_NODE_COUNT = 10
MIN_SHOWN_SLOW_FRACTION = 0.005


class IncidentConditions:
    """Describes each version of an incident once."""

    def __init__(self, instruction: str) -> None:
        self._instruction = instruction
        self._described: dict[str, tuple[Incident, Condition]] = {}

    def list_conditions(self, incidents: Iterable[Incident]) -> list[Condition]:
        previous, self._described = self._described, {}
        for incident in incidents:
            pair = previous.get(incident.incident)
            if pair is None or pair[0] is not incident:
                pair = incident, _describe_incident(incident, self._instruction)
            self._described[incident.incident] = pair
        return [condition for _, condition in self._described.values()]


def build_site_attention(
    incidents: Sequence[Incident],
    statuses: Sequence[RegionStatusRecord],
    problems: Sequence[str],
    acknowledged_regions: Collection[int],
    incident_conditions: IncidentConditions,
) -> SiteAttention:
    """`incidents` are the open ones in order of danger. `problems` are the desk's own."""
    covered, slow, blind = _average_fractions(statuses)
    conditions = [
        *incident_conditions.list_conditions(itertools.filterfalse(_is_explained, incidents)),
        *_describe_unwatched(
            [item for item in statuses if item.is_unwatched], acknowledged_regions
        ),
        *(Condition(kind="desk_fault", title="Desk fault", detail=text) for text in problems),
        *_describe_undecided(statuses),
    ]
    if any(_is_explained(item) and item.state == "active" for item in incidents):
        detail = "A known source or an all-clear accounts for each source in view."
        if conditions:
            detail = "A known source or an all-clear accounts for some sources."
        conditions.append(Condition(kind="explained", title="Explained sources", detail=detail))
    counts = RegionCounts()
    for status in statuses:
        name = "unwatched" if status.is_unwatched else status.verdict.value
        setattr(counts, name, getattr(counts, name) + 1)
    sounds = {condition.sound for condition in conditions}
    return SiteAttention(
        sound=next((sound for sound in get_args(Sound) if sound in sounds), None),
        conditions=conditions or [_describe_clear(slow, blind)],
        counts=counts,
        covered_fraction=covered,
        slow_fraction=slow,
        blind_fraction=blind,
    )


def _is_explained(incident: Incident) -> bool:
    return incident.attention == "explained"


def _average_fractions(statuses: Sequence[RegionStatusRecord]) -> tuple[float, float, float]:
    total_m2 = covered_m2 = slow_m2 = blind_m2 = 0.0
    for status in statuses:
        west, south, east, north = status.bounds_m
        area_m2 = (east - west) * (north - south) or 1.0
        total_m2 += area_m2
        covered_m2 += area_m2 * status.covered_fraction
        slow_m2 += area_m2 * status.slow_fraction
        blind_m2 += area_m2 * status.blind_fraction
    return covered_m2 / total_m2, slow_m2 / total_m2, blind_m2 / total_m2


def _describe_incident(incident: Incident, instruction: str) -> Condition:
    if incident.state == "signal_lost":
        instruction = "The source is not accounted for. Search from its last position."
    if incident.disposition == "threat":
        instruction += " It stays open until an operator records it as resolved."
    bound = "at least " if incident.saturated else ""
    facts = (
        f"Incident {incident.incident}, within {format_radius(incident.radius_m)}, "
        f"{bound}{format_strength(incident.strength_cps)} cps "
        f"({incident.strength_text.partition(':')[0].lower()}), located with 95% confidence"
    )
    caveats = [FAULT_CAVEAT] * incident.may_be_fault
    sound: Sound = "escalated" if incident.escalated else "alarm"
    return Condition(
        kind="incident",
        title="Escalated. " * incident.escalated + incident.headline,
        detail=". ".join([facts, *caveats, *incident.changes, instruction]),
        sound=sound if incident.needs_attention else None,
        incident=incident.incident,
        regions=(incident.region,),
    )


def _name_regions(statuses: Sequence[RegionStatusRecord]) -> str:
    return name_regions([item.region for item in statuses])


def _is_recovering(status: RegionStatusRecord) -> bool:
    """Return whether it is unwatched only for the readings that its failed nodes have missed."""
    is_faulty = status.reason in (Reason.SCORING_FAULT, Reason.LOG_GAP) or status.forging_links
    return bool(status.failed_nodes) and status.leader is not None and not is_faulty


def _describe_outage(status: RegionStatusRecord) -> str:
    if _is_recovering(status):
        return "The fusion nodes have a majority again, and their detectors are reconnecting"
    if status.cause in (Cause.OUTAGE, Cause.DETECTOR) and status.reason is not Reason.EVIDENCE_GAP:
        return REASON_TEXTS[status.reason]
    return "Readings are missing"


def _describe_unwatched(
    statuses: Sequence[RegionStatusRecord], acknowledged_regions: Collection[int]
) -> Iterator[Condition]:
    if not statuses:
        return
    causes = dict.fromkeys(map(_describe_outage, statuses))
    recovering = list(filter(_is_recovering, statuses))
    others = [item for item in statuses if not _is_recovering(item)]
    needs_maintenance = any(item.reason is not Reason.CATCHING_UP for item in others)
    advice = "Use the other desk" if others else "No action is needed yet"
    if needs_maintenance:
        advice = "Call maintenance, and check the other desk"
    for label, name_lists in (
        (
            "No answer from",
            (item.failed_nodes for item in others if not (item.leader or item.awaited_nodes)),
        ),
        ("There was no answer from", (item.failed_nodes for item in recovering)),
        ("Waiting for", (item.awaited_nodes for item in statuses)),
        ("Forged readings arrive through", (item.forging_links for item in statuses)),
    ):
        if names := list(dict.fromkeys(itertools.chain(*name_lists))):
            omitted_count = len(names) - MAX_NAMED_NODE_COUNT
            text = ", ".join(names[:MAX_NAMED_NODE_COUNT])
            causes[f"{label} {text}" + f" and {omitted_count:,} more" * (omitted_count > 0)] = None
    yield Condition(
        kind="unwatched",
        title=f"{_name_regions(statuses)} unwatched",
        detail=f"{'. '.join(causes)}. A source there may raise no alarm here. {advice}.",
        sound=None if all(item.region in acknowledged_regions for item in statuses) else "outage",
        regions=tuple(item.region for item in statuses),
        cause=Cause.OUTAGE,
        needs_maintenance=needs_maintenance,
    )


def _describe_undecided(statuses: Sequence[RegionStatusRecord]) -> Iterator[Condition]:
    groups: defaultdict[Cause | None, list[RegionStatusRecord]] = defaultdict(list)
    unconfirmed = []
    for status in statuses:
        if status.verdict is not Verdict.UNDECIDED or status.is_unwatched:
            continue
        if status.confirmed_age_s is None:
            unconfirmed.append(status)
        else:
            groups[Cause.STARTUP if status.sequence == 0 else status.cause].append(status)
    # A possible source comes first. No other cause is a danger, so the widest one heads the banner.
    first_cause, *other_causes = CAUSE_ORDER
    other_causes.sort(key=lambda item: -len(groups[item]))
    for cause in first_cause, *other_causes:
        if cause is other_causes[0] and unconfirmed:
            yield Condition(
                kind="undecided",
                title=f"{_name_regions(unconfirmed)} not yet decided: no contact",
                detail="No majority of the fusion nodes has answered since this desk started.",
                regions=tuple(item.region for item in unconfirmed),
                cause=Cause.STARTUP,
            )
        if not (members := groups[cause]):
            continue
        yield Condition(
            kind="undecided",
            title=f"{_name_regions(members)} not yet decided: {CAUSE_TITLES[cause]}",
            detail=f"{CAUSE_TEXTS[cause]}. {_describe_limits(members)}",
            regions=tuple(item.region for item in members),
            cause=cause,
        )


def _describe_limits(statuses: Sequence[RegionStatusRecord]) -> str:
    """Say what is excluded in the undecided `statuses`, and how much of them is slow or blind."""
    limits_cps = [item.excluded_strength_cps for item in statuses if item.excluded_strength_cps]
    text = "No strength is excluded yet."
    if limits_cps:
        scope = f" in {len(limits_cps):,} of them" * (len(limits_cps) < len(statuses))
        limit_cps = max(limits_cps)
        text = f"Sources of {limit_cps:g} cps or more are excluded{scope}, except in blind cells."
    _, slow, blind = _average_fractions(statuses)
    if slow + blind > 0 and blind < 1:
        text += f" {slow:.0%} of that area is slow, and {_format_blind_share(blind)} blind."
    return text


def _format_blind_share(fraction: float) -> str:
    return f"{math.ceil(round(100 * fraction, 6))}%"


def _describe_clear(slow_fraction: float, blind_fraction: float) -> Condition:
    parts = ["No source of the target strength"]
    if slow_fraction >= MIN_SHOWN_SLOW_FRACTION:
        parts.append(f"in {slow_fraction:.0%} of the area a new one may take 15 minutes to find")
    if blind_fraction > 0:
        parts.append(f"{_format_blind_share(blind_fraction)} of the area is blind")
    return Condition(kind="clear", title="All regions clear", detail="; ".join(parts) + ".")
