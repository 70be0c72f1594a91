"""The queries and answers of one incident from one onset. This module performs no I/O."""

from collections import Counter
from collections.abc import Mapping
from typing import NamedTuple

from gammamesh.desk.identification.windows import Spectrometer, Window
from gammamesh.desk.types.identification import DetectorSpectrum
from gammamesh.spectra.messages import SpectrumAnswer, SpectrumQuery

STANDING_DETECTOR_COUNT, MOVING_DETECTOR_COUNT = 4, 8
MIN_INFORMATION_SHARE = 0.08
"""Of the best detector's. The sum of the counts would lose by adding a fainter one."""
GROWTH, FINAL_GROWTH = 1.6, 1.15
"""A detector is asked again once its window has this many times the information."""
ANSWER_TIMEOUT_S, MAX_ATTEMPT_COUNT, MAX_SILENT_COUNT = 12.0, 5, 8
BACKGROUND_S, BACKGROUND_GAP_S, MIN_BACKGROUND_S = 3600, 30, 60


class Sample(NamedTuple):
    window: Window
    foreground: SpectrumAnswer
    background: SpectrumAnswer


class Request(NamedTuple):
    window: Window
    query: SpectrumQuery


class Measurement:
    """`first_s` is when the source appeared, and `onset_s` the first second to measure.

    Call `select_windows`, send some of `list_due_requests`, and report each with `mark_sent`.
    """

    def __init__(self, first_s: int, onset_s: int, strength_high_cps: float) -> None:
        self.onset_s = onset_s
        self.strength_high_cps = strength_high_cps
        self.query_count = 0
        end_s = max(first_s - BACKGROUND_GAP_S, 0)
        self._background_query = SpectrumQuery(
            max(end_s - BACKGROUND_S, 0), min(end_s, BACKGROUND_S), True
        )
        self._windows: list[Window] = []
        self._growth = GROWTH
        self._foregrounds: dict[Spectrometer, tuple[Window, SpectrumAnswer]] = {}
        self._backgrounds: dict[Spectrometer, SpectrumAnswer] = {}
        self._sent: dict[tuple[Spectrometer, SpectrumQuery], Window] = {}
        self._sent_times: dict[tuple[Spectrometer, bool], float] = {}
        self._attempt_counts: Counter[tuple[Spectrometer, bool]] = Counter()
        self._unusable: set[Spectrometer] = set()
        self._silent: set[Spectrometer] = set()
        """Those of `_unusable` that have not answered, and so may still hold the spectra."""
        self._probed: set[Spectrometer] = set()

    def restore_backgrounds(self, spectra: Mapping[Spectrometer, DetectorSpectrum]) -> None:
        """Reuse stored backgrounds that precede the source. A spectrometer keeps only two hours."""
        for spectrometer, item in spectra.items():
            if item.background_first_s <= self._background_query.first_s + BACKGROUND_GAP_S:
                query = self._background_query._replace(first_s=item.background_first_s)
                self._backgrounds[spectrometer] = SpectrumAnswer(
                    query, item.background_live_time_s, item.background_counts
                )

    def retry_silent(self) -> bool:
        """Make the silent detectors usable again, and return whether there were any.

        Silence does not tell a dead detector from an outage of the links to it.
        """
        silent, self._silent = self._silent, set()
        self._unusable -= silent
        self._attempt_counts.clear()
        self._probed.clear()
        return bool(silent)

    def _probe_silent(self) -> None:
        """An answer may be the end of an outage, so each silent detector gets one more attempt."""
        probed = self._silent - self._probed
        self._silent -= probed
        self._unusable -= probed
        self._probed |= probed
        for key in self._attempt_counts:
            if key[0] in probed:
                self._attempt_counts[key] = MAX_ATTEMPT_COUNT - 1

    def select_windows(
        self, windows: list[Window], is_moving: bool, has_ended: bool, now: float
    ) -> None:
        """Take the best of `windows`. The next best replaces a detector that gives no spectrum."""
        for key, attempt_count in self._attempt_counts.items():
            if attempt_count >= MAX_ATTEMPT_COUNT and not self._is_pending(key, now):
                self._unusable.add(key[0])
                self._silent.add(key[0])
        usable = [item for item in windows if item.spectrometer not in self._unusable]
        if len(self._unusable) >= MAX_SILENT_COUNT:
            usable = [item for item in usable if item.spectrometer in self._foregrounds]
        count = MOVING_DETECTOR_COUNT if is_moving else STANDING_DETECTOR_COUNT
        self._windows = [
            window
            for window in usable[:count]
            if window.information >= MIN_INFORMATION_SHARE * usable[0].information
        ]
        self._growth = FINAL_GROWTH if has_ended else GROWTH

    def list_due_requests(self, now: float) -> list[Request]:
        return [
            request
            for request in self._list_requests()
            if not self._is_pending((request.window.spectrometer, request.query.is_background), now)
        ]

    def is_waiting(self, now: float) -> bool:
        """Return whether the first attempt of some query may yet be answered."""
        return any(
            count == 1 and self._is_pending(key, now) for key, count in self._attempt_counts.items()
        )

    def is_complete(self) -> bool:
        return not self._list_requests()

    def has_windows(self) -> bool:
        return bool(self._windows)

    def mark_sent(self, request: Request, now: float) -> None:
        spectrometer, query = request.window.spectrometer, request.query
        self._sent[spectrometer, query] = request.window
        self._sent_times[spectrometer, query.is_background] = now
        self._attempt_counts[spectrometer, query.is_background] += 1
        self.query_count += 1

    def receive_answer(self, spectrometer: Spectrometer, answer: SpectrumAnswer) -> None:
        """Ignore an answer that this measurement has not asked for, or has a newer one than."""
        query = answer.query
        if (window := self._sent.pop((spectrometer, query), None)) is None:
            return
        self._attempt_counts.pop((spectrometer, query.is_background), None)
        self._probe_silent()
        if answer.live_time_s < (MIN_BACKGROUND_S if query.is_background else 1):
            self._unusable.add(spectrometer)
            self._silent.discard(spectrometer)
        elif query.is_background:
            self._backgrounds[spectrometer] = answer
        elif self._is_improved(window, 1.0):
            self._foregrounds[spectrometer] = window, answer

    def list_samples(self) -> list[Sample]:
        """Return what the selected detectors, and those that have since gone silent, answered."""
        selected = [
            *(item.spectrometer for item in self._windows),
            *sorted(self._unusable, key=str),
        ]
        return [
            Sample(*self._foregrounds[item], self._backgrounds[item])
            for item in dict.fromkeys(selected)
            if item in self._foregrounds and item in self._backgrounds
        ]

    def _is_pending(self, key: tuple[Spectrometer, bool], now: float) -> bool:
        return key in self._attempt_counts and now < self._sent_times[key] + ANSWER_TIMEOUT_S

    def _is_improved(self, window: Window, growth: float) -> bool:
        """A revised position changes the information, but only new seconds change the counts."""
        if (held := self._foregrounds.get(window.spectrometer)) is None:
            return True
        old = held[0]
        is_later = window.first_s + window.duration_s > old.first_s + old.duration_s
        is_longer = window.duration_s > growth * old.duration_s
        is_moved = window.first_s != old.first_s and window.information > growth * old.information
        return is_later and (is_longer or is_moved)

    def _list_requests(self) -> list[Request]:
        requests = []
        for window in self._windows:
            if window.spectrometer not in self._backgrounds:
                requests.append(Request(window, self._background_query))
            if self._is_improved(window, self._growth):
                query = SpectrumQuery(window.first_s, window.duration_s, False)
                requests.append(Request(window, query))
        return requests
