"""Count files that are still misread, or refused without need."""

import numpy as np
import pytest

from gammamesh.importers.counts.format import CountFormat
from gammamesh.importers.counts.reader import CountReader
from gammamesh.importers.site_file import read_site
from gammamesh.model.errors import InputError

REASON = "journal/bug-varying-sample-count-read.md"


def read_rows(directory, rows):
    site_path, path = directory / "site.csv", directory / "counts.csv"
    site_path.write_text("id,x_m,y_m\n" + "".join(f"d{i},{35 * i},0\n" for i in range(6)))
    path.write_text("\n".join(rows))
    return list(CountReader([path], read_site(site_path), CountFormat()).read_batches())


@pytest.mark.xfail(raises=pytest.fail.Exception, reason=REASON)
def test_a_sample_count_that_varies_is_not_read_in_place_of_a_rate(tmp_path):
    generator = np.random.default_rng(0)
    rows = [
        f"{1_774_350_000 + 10 * step},d{index},{10 - (index > 3) * generator.integers(2)},"
        f"{generator.poisson(30)}"
        for step in range(60)
        for index in range(6)
    ]
    with pytest.raises(InputError, match="--column count="):
        read_rows(tmp_path, ["timestamp,detector_id,count,cps", *rows])


@pytest.mark.xfail(raises=InputError, reason=REASON)
def test_lower_case_zones_in_brackets_are_read(tmp_path):
    rows = [
        f"2027-01-09 {hour}:00:{second:02} ({zone}),{detector},{30 + second % 7}"
        for second in range(40)
        for hour, zone, detector in ((11, "utc", "d0"), (12, "cet", "d1"))
    ]
    batches = read_rows(tmp_path, ["timestamp,detector_id,count", *rows])
    assert np.ptp(np.concatenate([batch.times_s for batch in batches])) == 39
