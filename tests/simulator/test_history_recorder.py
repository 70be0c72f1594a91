import io
from types import SimpleNamespace

from gammamesh.runtime.clock import SiteClock
from gammamesh.simulator.detectors import HistoryRecorder


def test_an_acknowledgement_after_a_clock_correction_names_the_second_of_its_stamp():
    file = io.StringIO()
    recorder = HistoryRecorder(file, 7, SiteClock())
    recorder.beacon_clock = SimpleNamespace(time_correction_s=0)
    recorder.handle_stamp(1896, 20)
    recorder.beacon_clock.time_correction_s = 900
    recorder.handle_stamp(2950, 31)
    recorder.handle_acknowledgement(1896, 20)
    recorder.handle_acknowledgement(2950, 31)
    assert [line.rpartition(",")[0] for line in file.getvalue().splitlines()] == [
        "stamp,7,1896,20",
        "stamp,7,2050,31",
        "ack,7,1896,20",
        "ack,7,2050,31",
    ]
