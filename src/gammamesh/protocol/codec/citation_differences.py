"""Codes citations against those of the previous decision, and the earlier ones of their own.

A citation is its slots, and for each slot the seconds that it lacks between its source's `first_s`
and `last_s`. Seconds are sets of bits, in which bit n is the second n before the decision's time.
A reading that one citation lacks is usually lacking in all, and in those of the same relay.
"""

from collections.abc import Iterator

from gammamesh.model.decision import BatchReference, Citation, Decision, Source
from gammamesh.model.errors import ProtocolError
from gammamesh.protocol.codec.bits import BitReader, BitWriter
from gammamesh.protocol.codec.numbers import read_count, read_decimal, write_decimal
from gammamesh.protocol.codec.record_differences import list_runs, read_bit_set, write_bit_set

MAX_AGE_S = 2**15
MAX_SLOT_COUNT = 2**10
MAX_PATTERN_COUNT = 16
DEFAULT_MODEL_M = 25.0, 200.0

Rows = dict[int, int]
"""By slot, in ascending order: the cited seconds."""


def can_code_citations(decision: Decision) -> bool:
    """Return whether each source has a citation, and each new one is within this codec's range."""
    return len(decision.citations) == len(decision.sources) and all(
        _is_in_range(source, decision.time_s)
        and citation.strength_model_m is not None
        and all(
            batch.slot < MAX_SLOT_COUNT
            and source.first_s <= batch.first_s <= batch.last_s <= source.last_s
            for batch in citation.batches
        )
        for source, citation in _list_new_citations(decision)
    )


class CitationCoder:
    """Writes or reads the citations of the decision `sequence`, in the order of its sources.

    Only the rows that differ from their prediction are coded: the distance from the last such row,
    the index of a *pattern*, which is what an earlier row lacks, and the remaining errors.
    A row that has used a pattern predicts the following ones, as those of one neighbor's halo.
    """

    def __init__(self, base: Decision, sequence: int, time_s: int) -> None:
        self._sequence, self._time_s = sequence, time_s
        self._base_sequences = {
            source.incident: citation.sequence
            for source, citation in zip(base.sources, base.citations, strict=False)
        }
        self._base_slots: dict[str, int] = {}
        self._model_m = DEFAULT_MODEL_M
        self._known: dict[int, tuple[int, int]] = {}
        """By slot: the seconds that a citation has spanned, and those of them that it lacked."""
        if base.time_s <= time_s < base.time_s + MAX_AGE_S and can_code_citations(base):
            for source, citation in _list_new_citations(base):
                rows = self._build_rows(citation)
                self._base_slots[source.incident] = sum(1 << slot for slot in rows)
                self._model_m = citation.strength_model_m or DEFAULT_MODEL_M
                for slot, row in rows.items():
                    # The seconds after a slot's last one were late, and have probably arrived.
                    self._record_row(slot, row, self._get_window(source) & -(row & -row))

    def write_citation(self, writer: BitWriter, source: Source, citation: Citation) -> None:
        is_new = citation.sequence == self._sequence
        writer.write_bits(is_new, 1)
        if not is_new:
            writer.write_signed(citation.sequence - self._base_sequences.get(source.incident, 0))
            return
        writer.write_bits(citation.checksum, 32)
        model_m = citation.strength_model_m or DEFAULT_MODEL_M
        writer.write_bits(model_m != self._model_m, 1)
        for length_m in model_m if model_m != self._model_m else ():
            write_decimal(writer, length_m)
        self._model_m, rows = model_m, self._build_rows(citation)
        slots = sum(1 << slot for slot in rows) ^ self._base_slots.get(source.incident, 0)
        write_bit_set(writer, slots, MAX_SLOT_COUNT)
        window, patterns, default, previous_index = self._get_window(source), [0], 0, -1
        for index, (slot, row) in enumerate(rows.items()):
            if row != self._predict_row(slot, default, window):
                errors = [row ^ self._predict_row(slot, item, window) for item in patterns]
                best = min(range(len(errors)), key=lambda key: _estimate_bits(errors[key], key))
                writer.write_unsigned(index - previous_index, 1)
                writer.write_unsigned(best)
                write_bit_set(writer, errors[best] >> self._get_age_s(source), window.bit_count())
                _add_pattern(patterns, window & ~row)
                default, previous_index = window & ~row if best else 0, index
            self._record_row(slot, row, window)
        writer.write_unsigned(0, 1)

    def read_citation(self, reader: BitReader, source: Source) -> Citation:
        if not reader.read_bits(1):
            sequence = self._base_sequences.get(source.incident, 0) + reader.read_signed()
            if not 0 < sequence < self._sequence:
                raise ProtocolError(f"decision {self._sequence} cites decision {sequence}")
            return Citation(sequence)
        if not _is_in_range(source, self._time_s):
            raise ProtocolError(f"the seconds of {source.incident} are out of range")
        checksum = reader.read_bits(32)
        if reader.read_bits(1):
            self._model_m = read_decimal(reader), read_decimal(reader)
        slots = read_bit_set(reader, MAX_SLOT_COUNT) ^ self._base_slots.get(source.incident, 0)
        window, patterns, default, batches = self._get_window(source), [0], 0, []
        next_index = reader.read_unsigned(1) - 1
        for index, slot in enumerate(key for key in range(slots.bit_length()) if slots >> key & 1):
            if index == next_index:
                pattern = patterns[read_count(reader, len(patterns) - 1)]
                error = read_bit_set(reader, window.bit_count()) << self._get_age_s(source)
                row = self._predict_row(slot, pattern, window) ^ error
                _add_pattern(patterns, window & ~row)
                default = window & ~row if pattern else 0
                next_index += reader.read_unsigned(1)
            else:
                row = self._predict_row(slot, default, window)
            self._record_row(slot, row, window)
            batches += self._list_batches(slot, row)
        return Citation(self._sequence, checksum, tuple(batches), self._model_m)

    def _list_batches(self, slot: int, row: int) -> list[BatchReference]:
        batches, first_s = [], self._time_s + 1
        for zero_count, length in list_runs(row):
            first_s -= zero_count + length
            batches.append(BatchReference(slot, first_s, first_s + length - 1))
        return batches[::-1]

    def _get_age_s(self, source: Source) -> int:
        return self._time_s - source.last_s

    def _get_window(self, source: Source) -> int:
        return self._build_run(source.first_s, source.last_s)

    def _build_run(self, first_s: int, last_s: int) -> int:
        return (2 << self._time_s - first_s) - (1 << self._time_s - last_s)

    def _build_rows(self, citation: Citation) -> Rows:
        rows: Rows = {}
        for batch in citation.batches:
            run = self._build_run(batch.first_s, batch.last_s)
            rows[batch.slot] = rows.get(batch.slot, 0) | run
        return rows

    def _predict_row(self, slot: int, pattern: int, window: int) -> int:
        """`pattern` has the lacking seconds wherever no earlier citation of `slot` tells them."""
        known, lacking = self._known.get(slot, (0, 0))
        return window & ~(lacking | pattern & ~known)

    def _record_row(self, slot: int, row: int, window: int) -> None:
        known, lacking = self._known.get(slot, (0, 0))
        self._known[slot] = known | window, lacking & ~window | window & ~row


def _is_in_range(source: Source, time_s: int) -> bool:
    return time_s - MAX_AGE_S < source.first_s <= source.last_s <= time_s


def _list_new_citations(decision: Decision) -> Iterator[tuple[Source, Citation]]:
    pairs = zip(decision.sources, decision.citations, strict=False)
    return (pair for pair in pairs if pair[1].sequence == decision.sequence)


def _estimate_bits(error: int, index: int) -> int:
    return 2 * (index + 1).bit_length() + 4 * (error ^ error << 1).bit_count()


def _add_pattern(patterns: list[int], pattern: int) -> None:
    """Keep the empty pattern first, and the others from the most recent on."""
    if pattern:
        patterns[1:] = [pattern, *(item for item in patterns[1:] if item != pattern)]
        del patterns[MAX_PATTERN_COUNT:]
