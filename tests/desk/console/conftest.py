import pytest

from tests.desk.console.screen import Screen
from tests.desk.scripted_desk import build_decision


@pytest.fixture
def start_clear_desk(create_desk):
    def start(**options):
        desk = create_desk(**options).start()
        desk.publish(*(build_decision(region, 1) for region in range(len(desk.plan.layouts))))
        return desk

    return start


@pytest.fixture
def screen(page, start_clear_desk) -> Screen:
    return Screen(page, start_clear_desk())


@pytest.fixture
def paired_screen(page, desk_pair):
    """A screen, and its desk's peer. Both desks have the same first decisions."""
    for desk in desk_pair:
        desk.publish(*(build_decision(region, 1) for region in range(4)))
    return Screen(page, desk_pair[0]), desk_pair[1]
