"""What a count table states about its unit, measuring time and detector is honored."""

import pytest

from gammamesh.model.errors import InputError
from tests.importers.readings import Reading, read_lines


@pytest.mark.parametrize(
    ("text", "expected"),
    [
        ("time,id,count\n0,d0,30", (30, None, None)),
        ("time,id,Count rate [1/s]\n0,d0,30", (30, "cps", None)),
        ("time,id,counts/min\n0,d0,30", (30, "cpm", None)),
        ("time,id,gamma_cpm,dose_uSv_h\n0,d0,30,0.1", (30, "cpm", None)),
        ("time,id,Rate (kcps)\n0,d0,0.0312", (31.2, "cps", None)),
        ("time,id,Counts (10 s)\n0,d0,30", (30, "sum", 10)),
        ("time,id,value,unit\n0,d0,30,CPM", (30, "cpm", None)),
        ("time,id,value,unit\n0,d0,30,counts/5 s", (30, "sum", 5)),
        ("time,unit,id,count\n0,RPM-7,d0,30", (30, None, None)),
        ("time,id,counts,rate,unit\n0,d0,30,3,cps", (30, None, None)),
        ("time,id,counts,dose rate,unit\n0,d0,30,0.1,uSv/h", (30, None, None)),
        ("time,id,value,livetime\ns,,cps,ms\n0,d0,30,500", (30, "cps", 0.5)),
        ("# Units: cpm\ntime,id,value\n0,d0,30", (30, "cpm", None)),
        ("Gamma log (CPM)\nThreshold 200 cps\ntime,id,value\n0,d0,30", (30, "cpm", None)),
        ("Alarm threshold (cps): 200\ntime,id,value\n0,d0,30", (30, None, None)),
        ("Background [cps],31.2,\nLimit: 9 (cpm)\ntime,id,value\n0,d0,30", (30, None, None)),
        ("Unit: North\nInterval: auto\nDuration: 2 h 30\ntime,d0,d1\n0,30,", (30, None, None)),
        ("time,id,count,unit\n0,d0,30,Portal A", (30, None, None)),
        ("time,id,count,Live time\uff08ms\uff09\n0,d0,30,500", (30, None, 0.5)),
        ("# Units: uSv/h\ntime,id,cps\n0,d0,30", (30, "cps", None)),
        ("time,id,count,live_time_s,real_time_s\n0,d0,30,58.7,60", (30, None, 58.7)),
        ("time,id,count,integrationTimeMs\n0,d0,30,10000", (30, None, 10)),
        ("time,id,count,Duration\n0,d0,30,00:01:00", (30, None, 60)),
        ("time,id,count,LiveTime\n0,d0,30,PT9.5S", (30, None, 9.5)),
        ("time,id,count,Measuring time (min)\n0,d0,30,2", (30, None, 120)),
        ("time,id,count,live,window\n0,d0,30,1,2", (30, None, None)),
        ("time,id,count,measurement_time\n0,d0,30,2026-03-01T10:00:00", (30, None, None)),
        ("time,id,count,Dead time (%)\n0,d0,30,25", (40, None, None)),
        ("start,end,id,count\n0,10,d0,30", (30, None, 10)),
        ("Time,10:00\nIntegration time,10,s\ntime,id,count\n0,d0,30", (30, None, 10)),
        ("# unit=cps; live_time_ms=500\ntime,id,count\n0,d0,30", (30, "cps", 0.5)),
        ("Detector: d0\nDwell time: 0,5 s\ntime;count\n0;30", (30, None, 0.5)),
        ("Duration: 24 h\nAcquisition time: 2026-03-01 10:00\ntime,d0\n0,30", (30, None, None)),
        ("time,id,count,unit\n0,d0,30,NULL", (30, None, None)),
        ("time,d0 (cpm),d0 (uSv/h),d1\n0,30,0.1,", (30, "cpm", None)),
        ("time,d0_cps,d1_cps,duration_s\n0,30,,5", (30, "cps", 5)),
        ("time,d0,d0 live time,d1,d1 live time\n0,30,9.5,,7", (30, None, 9.5)),
        ("time,d0,d1\nTS,cpm,cps\n0,30,", (30, "cpm", None)),
    ],
)
def test_stated_unit_and_measuring_time_are_read(tmp_path, text, expected):
    reader, readings = read_lines(tmp_path, text)
    assert (readings, reader.notes) == ([Reading(0, 0, *expected)], [])


def test_each_row_has_its_own_unit_and_other_quantities_are_reported(tmp_path):
    rows = ["0,d0,30,cps", "0,d0,21.5,°C", "0,d1,1800,cpm", "0,d1,0.1,µSv/h", "0,d1,3.7,V"]
    reader, readings = read_lines(tmp_path, "time,id,value,unit", *rows)
    assert readings == [Reading(0, 0, 30, "cps"), Reading(0, 1, 1800, "cpm")]
    assert "(3)" in reader.notes[0]
    assert reader.notes[0].endswith("also line 5; line 6")


def test_reading_without_a_valid_measuring_time_is_missing(tmp_path):
    rows = [f"{row},d0,30,{text}" for row, text in enumerate(["1", "0", "", "ERR", "0.9"])]
    reader, readings = read_lines(tmp_path, "time,id,count,live_time", *rows)
    assert [(item.time_s, item.duration_s) for item in readings] == [(0, 1), (2, None), (4, 0.9)]
    assert "(2)" in reader.notes[0]
    assert "line 3: measuring time '0'" in reader.notes[0]


@pytest.mark.parametrize(("stated_s", "expected_s"), [(60, None), (10, 10)])
def test_metadata_duration_of_the_whole_log_is_not_that_of_a_row(tmp_path, stated_s, expected_s):
    rows = [f"{time_s},d0,30" for time_s in range(0, 60, 10)]
    readings = read_lines(tmp_path, f"Real time: {stated_s} s", "time,id,count", *rows)[1]
    assert {reading.duration_s for reading in readings} == {expected_s}


def test_interval_may_end_on_the_next_day(tmp_path):
    lines = "date,start,end,id,count", "2026-03-01,23:59:30,00:00:30,d0,30"
    assert read_lines(tmp_path, *lines)[1][0].duration_s == 60


@pytest.mark.parametrize(
    ("text", "expected_message"),
    [
        ("time,id,Value (nSv/h)\n0,d0,90", "line 1: .*is in nSv/h, a dose"),
        ("time,id,Dose rate\n0,d0,90", "line 1: column 'Dose rate' is a dose"),
        ("time,d0 [uR/h],d1 [uR/h]\n0,9,8", "line 1: .*is in uR/h, a dose"),
        ("time,id,value,unit\n0,d0,90,nSv/h", "line 2: unit 'nSv/h' is a dose"),
        ("time,id,value,unit\n0,d0,90,mV", "line 2: unit 'mV' is not counts"),
        ("time,id,value,unit\n0,d0,90,nanosievert", "line 2: unit 'nanosievert' is not counts"),
        ("time,id,count,interval\n0,d0,1800,1\n60,d0,1790,1", "line 2: .* 1 of rows every 60 s"),
        ("Interval: 5\ntime,d0,d1\n0,9,9\n300,9,9", "5 of rows every 300 s has no unit"),
        ("Unit: nGy/h\ntime,d0,d1\n0,90,91", "line 2: .*is in nGy/h, a dose"),
        ("Title\nLive time: 9 Sek\ntime,d0,d1\n0,9,9", "line 2: Live time '9 Sek' is not a dur"),
        ("time,id,count,duration\n0,d0,30,short", "line 2: measuring time 'short'.*'duration'"),
        (",d0,d1\n0,30,31", "line 2: no column is named timestamp"),
        ("time,count\n0,30", "line 1: no detector_id column"),
    ],
)
def test_unusable_statement_is_refused_with_its_cause(tmp_path, text, expected_message):
    with pytest.raises(InputError, match=expected_message):
        read_lines(tmp_path, text)


@pytest.mark.parametrize(("name", "cell"), [("duration_s", "1"), ("duration", "1 s")])
def test_one_second_of_each_minute_is_read_if_it_has_a_unit(tmp_path, name, cell):
    lines = f"time,id,count,{name}", f"0,d0,30,{cell}", f"60,d0,31,{cell}"
    assert [reading.duration_s for reading in read_lines(tmp_path, *lines)[1]] == [1, 1]


def test_ignored_field_is_not_read_from_columns_or_metadata(tmp_path):
    text = "Unit: mV\n,time,id,value,duration\n7,0,d0,30,short"
    readings = read_lines(tmp_path, text, columns={"unit": "", "duration": ""})[1]
    assert readings == [Reading(0, 0, 30)]


@pytest.mark.parametrize("name", ["d1_2026-03-01.csv", "d1-20260301T1000.csv", "d1/march.csv"])
def test_dated_file_name_or_directory_gives_the_detector(tmp_path, name):
    (tmp_path / "d1").mkdir()
    assert read_lines(tmp_path, "time,count", "0,30", name=name)[1] == [Reading(0, 1, 30)]
