"""What a spectrometer remembers: each recent second's bins, and each minute's for two hours."""

from collections import deque
from collections.abc import Callable

import numpy as np

from gammamesh.model.errors import ProtocolError
from gammamesh.spectra.messages import (
    MAX_BIN_COUNT,
    SpectrumAnswer,
    SpectrumQuery,
    decode_query,
    encode_answer,
)
from gammamesh.spectra.spectrum import BIN_COUNT, FloatArray

SECOND_COUNT, MINUTE_COUNT, MINUTE_S = 1200, 120, 60
MAX_RISE_SIGMAS = 3.0
"""A minute that exceeds the median by more is no background."""

Period = tuple[int, FloatArray]
"""(the number of its seconds that were recorded, their sum)."""


class SpectrumHistory:
    def __init__(self) -> None:
        self._seconds: deque[tuple[int, FloatArray]] = deque(maxlen=SECOND_COUNT)
        self._minutes: dict[int, Period] = {}

    def record_second(self, time_s: int, counts: FloatArray) -> None:
        """If site time has been set back, the earlier records have no known time. Drop them."""
        if self._seconds and time_s <= self._seconds[-1][0]:
            self._seconds.clear()
            self._minutes.clear()
        self._seconds.append((time_s, counts))
        second_count, total = self._minutes.get(time_s // MINUTE_S, (0, np.zeros(BIN_COUNT)))
        self._minutes[time_s // MINUTE_S] = second_count + 1, total + counts
        if len(self._minutes) > MINUTE_COUNT:
            del self._minutes[next(iter(self._minutes))]

    def list_periods(self, query: SpectrumQuery) -> list[Period]:
        """Return the seconds of `query`, or the whole minutes of a background."""
        first_s, end_s = query.first_s, query.first_s + query.duration_s
        if not query.is_background:
            return [(1, counts) for time_s, counts in self._seconds if first_s <= time_s < end_s]
        minutes = range(-(-first_s // MINUTE_S), end_s // MINUTE_S)
        return [period for minute, period in self._minutes.items() if minute in minutes]

    def answer_query(self, payload: bytes) -> bytes | None:
        return answer_query(payload, self.list_periods)


def answer_query(
    payload: bytes, list_periods: Callable[[SpectrumQuery], list[Period]]
) -> bytes | None:
    """Sum the periods, as many as keep every bin within MAX_BIN_COUNT."""
    try:
        query = decode_query(payload)
    except ProtocolError:
        return None
    periods = list_periods(query)
    if query.is_background and periods:
        rate = np.median([counts.sum() / time_s for time_s, counts in periods])
        periods = [
            (time_s, counts)
            for time_s, counts in periods
            if counts.sum() <= rate * time_s + MAX_RISE_SIGMAS * np.sqrt(rate * time_s)
        ]
    live_time_s, total = 0, np.zeros(BIN_COUNT)
    for time_s, counts in periods:
        if (total + counts).max() <= MAX_BIN_COUNT:
            live_time_s, total = live_time_s + time_s, total + counts
    return encode_answer(SpectrumAnswer(query, live_time_s, tuple(map(round, total.tolist()))))
