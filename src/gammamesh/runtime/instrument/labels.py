"""Tells a counter's counts from the other numbers that it prints in CPS, by their labels.

A line's label is the words before its number. Only its timing tells `PK CPS: 79` beside a count
from `ALARM CPS: 79` in place of one, so the timing of each label's earlier lines is kept.
"""

from typing import Self

from gammamesh.model.reading import NO_READING

MAX_LABEL_COUNT = 64
MAX_UNKNOWN_LINE_COUNT = 4
"""Of consecutive lines with new labels, so many may be messages. Further ones are counts."""

MAX_SURPLUS_COUNT = 8
"""Bounds a label's evidence, so that this many contrary lines reverse it."""
MIN_CERTAIN_COUNT = 3
"""With less evidence, a status label that goes on without the usual one becomes a count's."""


class LabelledCount(int):
    label: bytes

    def __new__(cls, count: int, label: bytes) -> Self:
        result = super().__new__(cls, count)
        result.label = label
        return result


STATUS_LINE = LabelledCount(NO_READING, b"")
"""A line whose words show that it stands for no second."""


class DoubtfulCount(int):
    """It has an unusual label, and is a count only if its second has no other."""


class LabelHistory:
    """A label becomes the usual one if it is empty, or repeats after the usual one has stopped."""

    def __init__(self) -> None:
        self._usual_label: bytes | None = None
        self._previous_label: bytes | None = None
        self._usual_at = 0.0
        self._unusual_count = 0
        self._unusual_labels: set[bytes] = set()
        """Those of the lines since `_usual_at`."""
        self._surplus_counts: dict[bytes, int] = {}
        """How much more often a label came beside a count than in place of one."""

    def classify_count(self, count: int, now: float) -> int | None:
        """Return `count`, a DoubtfulCount, or None if its label is that of status lines."""
        if count is STATUS_LINE:
            return None
        if count == NO_READING:
            return NO_READING
        if not isinstance(count, LabelledCount):
            return count
        label = count.label
        is_repeated, self._previous_label = label == self._previous_label, label
        if label and (surplus_count := self._surplus_counts.get(label, 0)) > 0:
            self._unusual_labels.add(label)
            if (
                is_repeated
                and surplus_count < MIN_CERTAIN_COUNT
                and round(now - self._usual_at) > 2
            ):
                self._surplus_counts[label] -= 1
            return None
        has_stopped = self._usual_label is None or round(now - self._usual_at) > 1
        if not label or (is_repeated and has_stopped):
            self._usual_label = label
        if self._usual_label in (None, label):
            self._learn_labels(now)
            self._unusual_count = 0
            return int(count)
        self._unusual_count += 1
        self._unusual_labels.add(label)
        return DoubtfulCount(count) if self._unusual_count <= MAX_UNKNOWN_LINE_COUNT else int(count)

    def _learn_labels(self, now: float) -> None:
        """Counts 1 s apart leave no second for the lines between them, and 2 s apart leave one."""
        elapsed_s, self._usual_at = now - self._usual_at, now
        labels, self._unusual_labels = self._unusual_labels, set()
        step = (round(elapsed_s) == 1) - (round(elapsed_s) == 2 and len(labels) == 1)
        for label in labels:
            surplus_count = self._surplus_counts.pop(label, 0) + step
            self._surplus_counts[label] = max(
                min(surplus_count, MAX_SURPLUS_COUNT), -MAX_SURPLUS_COUNT
            )
            if len(self._surplus_counts) > MAX_LABEL_COUNT:
                del self._surplus_counts[next(iter(self._surplus_counts))]
