"""The readings behind each source of an alarm, which later decisions cite by reference."""

from collections.abc import Callable, Iterable, Iterator, Sequence
from itertools import groupby, pairwise

from msgspec.structs import replace

from gammamesh.model.checksum import MODULUS
from gammamesh.model.decision import BatchReference, Citation, Decision
from gammamesh.model.intervals import Interval, merge_intervals


def attach_citations(decision: Decision, citations: Sequence[Citation]) -> Decision:
    """Return `decision` with `citations`, the union of their batches, and their checksums' sum."""
    parts = [batch for citation in citations for batch in citation.batches]
    if decision.earlier_corrections:
        parts = [part for batch in parts for part in _convert_batch(decision, batch)]
    batches = merge_batches(parts)
    checksum = sum(item.checksum for item in set(citations)) % MODULUS
    return replace(
        decision, citations=tuple(citations), batches=batches, evidence_checksum=checksum
    )


def merge_batches(batches: Iterable[BatchReference]) -> tuple[BatchReference, ...]:
    runs = sorted((batch.slot, batch.first_s, batch.last_s) for batch in batches)
    return tuple(
        BatchReference(slot, *interval)
        for slot, group in groupby(runs, lambda run: run[0])
        for interval in merge_intervals(run[1:] for run in group)
    )


def list_uniform_batches(decision: Decision) -> tuple[BatchReference, ...]:
    """Return the batches of `decision` under its `time_correction_s` alone."""
    if not decision.earlier_corrections:
        return decision.batches
    return merge_batches(batch for item in decision.citations for batch in item.batches)


def convert_to_site_s(decision: Decision, time_s: int) -> int:
    """Return the site second of `time_s`, which is under the `time_correction_s` of `decision`."""
    log_s = time_s + decision.time_correction_s
    earlier_s = (
        log_s - shift_s for end_s, shift_s in decision.earlier_corrections if log_s < end_s
    )
    return next(earlier_s, time_s)


def _convert_batch(decision: Decision, batch: BatchReference) -> Iterator[BatchReference]:
    """Yield `batch` in site seconds, with a part for each correction that it spans."""
    steps_s = (end_s - decision.time_correction_s for end_s, _ in decision.earlier_corrections)
    inner_s = (step_s for step_s in steps_s if batch.first_s < step_s <= batch.last_s)
    for first_s, end_s in pairwise([batch.first_s, *inner_s, batch.last_s + 1]):
        site_s = convert_to_site_s(decision, first_s)
        yield BatchReference(batch.slot, site_s, site_s + end_s - 1 - first_s)


def list_citations(decision: Decision) -> Sequence[Citation]:
    """Return each source's citation. In a decision of an earlier release, all share one."""
    shared = Citation(decision.sequence, decision.evidence_checksum, decision.batches)
    return decision.citations or [shared] * len(decision.sources)


def find_citation(decision: Decision, incident: str) -> Citation | None:
    pairs = zip(decision.sources, list_citations(decision), strict=True)
    return next((citation for source, citation in pairs if source.incident == incident), None)


def resolve_citations(decision: Decision, read_decision: Callable[[int], Decision]) -> Decision:
    """Return the decoded `decision` with the batches that it cites by reference.

    `read_decision(sequence)` returns that decision of the same log, or any resolved one between it
    and `decision`.
    """
    if all(item.sequence == decision.sequence for item in decision.citations):
        return decision
    citations = []
    for source, citation in zip(decision.sources, decision.citations, strict=True):
        earlier = decision
        if citation.sequence != decision.sequence:
            earlier = read_decision(citation.sequence)
        original = find_citation(earlier, source.incident) or citation
        shift_s = earlier.time_correction_s - decision.time_correction_s
        citations.append(replace(original, batches=shift_batches(original.batches, shift_s)))
    return attach_citations(decision, citations)


def shift_batches(batches: Iterable[BatchReference], shift_s: int) -> tuple[BatchReference, ...]:
    return tuple(BatchReference(b.slot, b.first_s + shift_s, b.last_s + shift_s) for b in batches)


def list_cited_intervals(batches: Iterable[BatchReference], max_gap_s: int) -> list[Interval]:
    """Return the seconds of `batches`, with gaps of up to `max_gap_s` filled."""
    return merge_intervals(((batch.first_s, batch.last_s) for batch in batches), max_gap_s)
