"""A caller that needs only a log's first seconds gets them exactly, and little else is read."""

import numpy as np
import pytest

from gammamesh.importers.count_file import CountFormat, open_counts
from gammamesh.importers.counts import blocks
from tests.importers.readings import LONG_HEADER, SITE

FIRST_S, HEAD_S, DURATION_S = 1_772_373_900, 600, 40_000


def list_rows(intervals_s):
    generator = np.random.default_rng(0)
    return sorted(
        (FIRST_S + time_s, f"d{detector}", generator.poisson(30 * interval_s))
        for detector, interval_s in enumerate(intervals_s)
        for time_s in range(0, DURATION_S, interval_s)
    )


def write_rows(path, rows):
    path.write_text("\n".join([LONG_HEADER, *(",".join(map(str, row)) for row in rows)]))
    return path


@pytest.mark.parametrize("intervals_s", [(5, 5), (5, 900), (60, 10)])
@pytest.mark.parametrize("get_key", [lambda r: r[0], lambda r: r[1], lambda r: -r[0]])
def test_head_equals_that_of_the_whole_log(tmp_path, monkeypatch, intervals_s, get_key):
    monkeypatch.setattr(blocks, "MAX_BLOCK_LENGTH", 10_000)
    paths = [write_rows(tmp_path / "counts.csv", sorted(list_rows(intervals_s), key=get_key))]
    whole, head = (open_counts(paths, SITE, CountFormat(head_s=s)) for s in (None, HEAD_S))
    span_s = FIRST_S, FIRST_S + HEAD_S
    assert head.first_s == FIRST_S
    assert np.array_equal(head.read_seconds(*span_s), whole.read_seconds(*span_s))


def test_rows_far_past_the_head_are_not_read(tmp_path, monkeypatch):
    monkeypatch.setattr(blocks, "MAX_BLOCK_LENGTH", 10_000)
    rows = list_rows((5, 5))
    rows[2000] = (rows[2000][0], "d0", "ERR")
    log = open_counts([write_rows(tmp_path / "counts.csv", rows)], SITE, CountFormat(head_s=HEAD_S))
    (note,) = log.notes[1:]
    assert (log.end_s - log.first_s, "read as the starts" in note) == (HEAD_S + 5, True)
