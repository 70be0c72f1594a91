"""Where a moving source is heading."""

from typing import NamedTuple

from gammamesh.engine.arrays import Point


class Course(NamedTuple):
    """A source is within about `sd_m` of `point` at `time_s`, given the readings before that time.

    Its readings since `since_s` belong to the path. `rest_point` is where it last was when its
    track changed.
    """

    point: Point
    sd_m: float
    velocity_m_s: Point
    strength_cps: float
    time_s: int
    since_s: int
    rest_point: Point | None = None

    def get_point(self, time_s: float) -> Point:
        (x_m, y_m), elapsed_s = self.point, time_s - self.time_s
        return x_m + self.velocity_m_s[0] * elapsed_s, y_m + self.velocity_m_s[1] * elapsed_s

    def get_speed_m_s(self) -> float:
        return abs(complex(*self.velocity_m_s))
