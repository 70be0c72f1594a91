import socket

import pytest

from gammamesh.runtime import resources


@pytest.mark.parametrize(
    ("core_count", "memory_gib", "region_count", "expected"),
    [(2, 4, 4, 12), (32, 120, 200, 600), (4, 8, 200, 4), (32, 16, 200, 32), (1, 1, 200, 3)],
)
def test_default_node_count_fits_the_machine(
    monkeypatch, core_count, memory_gib, region_count, expected
):
    monkeypatch.setattr(resources, "count_cores", lambda: core_count)
    monkeypatch.setattr(resources, "measure_available_memory", lambda: memory_gib << 30)
    assert min(resources.choose_node_limit(region_count, 3), 3 * region_count) == expected


def test_allocators_never_share_a_port_even_before_it_is_bound(monkeypatch):
    monkeypatch.setattr(resources.random, "randrange", lambda _: 0)
    allocators = [resources.PortAllocator(), resources.PortAllocator()]
    ports = [allocator.allocate_port(socket.SOCK_DGRAM) for allocator in allocators * 100]
    assert len(set(ports)) == 200


def test_cores_are_limited_by_the_quota_of_any_enclosing_group(tmp_path, monkeypatch):
    monkeypatch.setattr(resources, "CONTROL_GROUP_ROOT", tmp_path)
    monkeypatch.setattr(resources, "GROUP_LIST_PATH", tmp_path / "cgroup")
    monkeypatch.setattr(resources.os, "sched_getaffinity", lambda _: range(32))
    (tmp_path / "cgroup").write_text("0::/user/job\n")
    (tmp_path / "user/job").mkdir(parents=True)
    (tmp_path / "user/job/cpu.max").write_text("max 100000\n")
    (tmp_path / "user/cpu.max").write_text("150000 100000\n")
    assert resources.count_cores() == 2
