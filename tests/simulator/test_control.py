import pytest

from gammamesh.model.errors import InputError
from gammamesh.runtime.clock import SiteClock
from gammamesh.simulator.control import ControlDirectory, Faults, LinkCut

GROUP = frozenset({1, 2})


@pytest.mark.parametrize(
    ("cut", "expected"),
    [
        (LinkCut(sources=GROUP), {(1, 3), (2, 3)}),
        (LinkCut(destinations=GROUP), {(3, 1), (3, 2)}),
        (LinkCut(frozenset({1}), frozenset({2})), {(1, 2)}),
    ],
)
def test_cut_is_one_way_and_spares_links_inside_its_group(cut, expected):
    links = [(a, b) for a in (1, 2, 3) for b in (1, 2, 3) if a != b]
    assert {link for link in links if Faults(cuts=(cut,)).is_link_cut(*link)} == expected


def test_each_change_of_the_faults_is_read_once(tmp_path):
    control = ControlDirectory(tmp_path)
    assert control.read_changed_faults() is None
    faults = Faults(stopped_detectors=GROUP, clock_offsets_s={7: -90.0})
    control.write_faults(faults)
    assert [control.read_changed_faults() for _ in range(2)] == [faults, None]
    control.reset()
    assert [control.read_changed_faults() for _ in range(2)] == [Faults(), None]


def test_second_launcher_is_refused(tmp_path):
    with (
        ControlDirectory(tmp_path).acquire_lock(),
        pytest.raises(InputError, match="another launcher"),
    ):
        ControlDirectory(tmp_path).acquire_lock()


def test_process_outlives_an_ended_launcher_only_if_the_clock_has_started(tmp_path):
    control = ControlDirectory(tmp_path)
    control.acquire_lock().close()
    with pytest.raises(InputError, match="launcher ended"):
        control.join("node-0")
    clock = SiteClock(speed=4.0, site_origin_s=600.0, unix_origin_s=1000.0)
    control.write_clock(clock)
    assert control.join("node-0") == clock
    assert clock.convert_unix_time(1010.0) == 640.0
    assert control.list_markers("ready") == {"node-0"}
