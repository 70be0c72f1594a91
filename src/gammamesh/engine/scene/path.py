"""A source on a path: a component whose signature depends on time.

    cps[t, slot] = strength flux(range) exp(buildup depth + beams(t) . harmonics + scatter[slot])

The position is a linear spline. `depth` is the range in attenuation lengths, and `buildup` is the
parameter `radial`, saturated at 1. The harmonics are those of the slot's bearing. The beams drift,
because a shield turns with its carrier. A slot's scatter has a constant term, and two that vary
with the bearing, because what stands between a detector and the source changes along the path. A
path of one knot stands.
"""

import functools
import math
from typing import NamedTuple

import numpy as np
from msgspec import Struct
from msgspec.structs import replace

from gammamesh.engine.arrays import NEVER_S, Floats, Indexes, Point, compile_kernel
from gammamesh.engine.scene.detectors import Detectors
from gammamesh.engine.scene.priors import Prior
from gammamesh.engine.tracking.course import Course

KNOT_S, BEAM_KNOT_S = 4, 16
"""[tuned] Between the knots of the position, and of the beams."""

ACCELERATION_M, ACCELERATION_PER_M, MAX_TRAVEL_M = 0.9, 0.14, 60.0
"""[tuned] The scale of a knot's second difference is the first value, plus the second for each
metre between knots, up to the third."""

SPEED_SD_M_S = 8.0
"""[physics] Of a velocity that no reading determines."""

BEAM_CORRELATION_S = 120.0
"""[physics] For how long a carrier keeps its heading."""

RADIAL_SD = 0.3
"""[physics] Of the attenuation, relative to the site's."""

ANCHOR_LOG_SD = 0.5
"""[tuned] Of the strength about its anchor's. Far from all detectors it trades against range."""

VELOCITY_S = 8
"""[tuned] A path's velocity is its mean over this long."""

SECOND_DIFFERENCE = 1.0, -2.0, 1.0
MIN_EXPONENT, MAX_EXPONENT = -30.0, 10.0
MIN_LOG_STRENGTH, MAX_LOG_STRENGTH = -12.0, 21.0

X, Y, STRENGTH, RADIAL, BEAMS, TERM_COUNT = 0, 1, 2, 3, 4, 8
"""The terms of a signature. Each parameter belongs to one."""

SCATTER_TERMS = STRENGTH, BEAMS, BEAMS + 1
"""The terms of which each slot has a value of its own."""


class Spreads(NamedTuple):
    """Standard deviations of log(cps), which a fit learns for each path.

    `scatter` is of a slot's constant term, `bearing` of its other two, and `beam` and `lobe` of
    the first and second harmonics. `flicker` is of the error that is independent between bins.
    """

    scatter: float
    bearing: float
    beam: float
    lobe: float
    flicker: float


MOVING_SPREADS = Spreads(0.15, 0.08, 0.15, 0.06, 0.07)
STANDING_SPREADS = Spreads(0.15, 0.0, 0.08, 0.03, 0.0)
"""[tuned] The modes of their priors."""


class PathPrior(NamedTuple):
    """The log density is `log_normalizer` - `cost`, plus log(2 pi) / 2 for each parameter.

    `gradient` is that of the cost, and the diagonal `blocks` are a positive definite approximation
    of its Hessian.
    """

    cost: float
    log_normalizer: float
    gradient: Floats
    blocks: list[Floats]


@compile_kernel
def build_basis(offsets: Floats, knot_count: int) -> Floats:
    """Return the weights [offsets, knots] of a linear spline at `offsets`, in units of knots."""
    basis = np.zeros((len(offsets), knot_count))
    for row in range(len(offsets)):
        offset = min(max(offsets[row], 0.0), knot_count - 1.0)
        knot = int(offset)
        basis[row, min(knot + 1, knot_count - 1)] = offset - knot
        basis[row, knot] = 1 - (offset - knot)
    return basis


@compile_kernel
def _locate_points(offsets: Floats, points_m: Floats) -> Floats:
    """Return the linear spline `points_m` at `offsets`, extrapolated beyond its knots."""
    located_m, last = np.empty((len(offsets), 2)), len(points_m) - 1
    for row in range(len(offsets)):
        knot = max(min(math.floor(offsets[row]), last - 1), 0)
        for axis in range(2):
            travel_m = points_m[min(knot + 1, last), axis] - points_m[knot, axis]
            located_m[row, axis] = points_m[knot, axis] + (offsets[row] - knot) * travel_m
    return located_m


@compile_kernel
def _evaluate_path(
    coordinates: Floats,
    reference_m: float,
    attenuation_per_m: float,
    points_m: Floats,
    beams: Floats,
    scatter: Floats,
    radial: float,
) -> tuple[Floats, Floats, Floats]:
    """Return g and a [times, slots] of the rate g exp(a) at a strength of 1, and its slopes.

    `coordinates` is `Detectors.coordinates`, `points_m` [times, 2] and `beams` [times, 4].
    `scatter` [SCATTER_TERMS, slots] is in the units of log(cps).
    """
    shape = len(points_m), coordinates.shape[1]
    factors, exponents, slopes = np.empty(shape), np.empty(shape), np.ones((TERM_COUNT, *shape))
    # buildup <= 1, so the rate falls at least as 1 / range^2. A flatter one would fit rain.
    buildup = math.tanh(radial) if radial > 0 else radial
    buildup_slope = 1 - max(buildup, 0.0) ** 2
    for row in range(len(points_m)):
        (x_m, y_m), (beam_x, beam_y, lobe_x, lobe_y) = points_m[row], beams[row]
        for slot in range(shape[1]):
            east_m, north_m = coordinates[0, slot] - x_m, coordinates[1, slot] - y_m
            range_m = math.sqrt(east_m**2 + north_m**2 + coordinates[2, slot] ** 2)
            inverse, depth = 1 / range_m, (range_m - reference_m) * attenuation_per_m
            cos, sin = east_m * inverse, north_m * inverse
            cos2, sin2 = cos * cos - sin * sin, 2 * cos * sin
            own_x, own_y = beam_x + scatter[1, slot], beam_y + scatter[2, slot]
            first, second = own_x * cos + own_y * sin, lobe_x * cos2 + lobe_y * sin2
            outward = (2 + first + 2 * second) * inverse + (1 - buildup) * attenuation_per_m
            slopes[X, row, slot] = (
                outward * cos - (own_x + 2 * (lobe_x * cos + lobe_y * sin)) * inverse
            )
            slopes[Y, row, slot] = (
                outward * sin - (own_y + 2 * (lobe_y * cos - lobe_x * sin)) * inverse
            )
            slopes[RADIAL, row, slot] = buildup_slope * depth
            slopes[BEAMS, row, slot], slopes[BEAMS + 1, row, slot] = cos, sin
            slopes[BEAMS + 2, row, slot], slopes[BEAMS + 3, row, slot] = cos2, sin2
            exponent = scatter[0, slot] + buildup * depth + first + second
            exponents[row, slot] = min(max(exponent, MIN_EXPONENT), MAX_EXPONENT) - depth
            factors[row, slot] = coordinates[3, slot] * (reference_m * inverse) ** 2
    return factors, exponents, slopes


def join_blocks(blocks: list[Floats]) -> Floats:
    """Return `scipy.linalg.block_diag` of square `blocks`, in a tenth of its time."""
    matrix, first = np.zeros((sum(map(len, blocks)),) * 2), 0
    for block in blocks:
        matrix[first : first + len(block), first : first + len(block)] = block
        first += len(block)
    return matrix


class Path(Struct, eq=False, kw_only=True):
    """A source that is present from `first_s` up to `end_s`. Its knots begin at `origin_s`.

    `points_m` is [knots, 2], with the standard deviations `sds_m`. `beams` is [4, beam knots], and
    `scatter` [terms, slots] is in units of `scatter_sds`. `accelerations_m` holds the scale of each
    inner knot's second difference. A moving source's `anchor` is where it is known to have been,
    from readings that a fit may lack. One that `has_stood` before `first_s` cannot be retimed.
    The path was last fitted to the counts before `fitted_s`.
    """

    origin_s: int
    first_s: int
    points_m: Floats
    sds_m: Floats
    accelerations_m: Floats
    strength_cps: float
    beams: Floats
    scatter: Floats
    spreads: Spreads
    radial: float = 0.0
    end_s: int = NEVER_S
    fitted_s: int = 0
    anchor: Course | None = None
    has_stood: bool = False

    @property
    def knot_times_s(self) -> Indexes:
        return self.origin_s + KNOT_S * np.arange(len(self.points_m))

    @property
    def scatter_sds(self) -> Floats:
        scatter, bearing, *_ = self.spreads
        return np.array([scatter, bearing, bearing][: len(self.scatter)])

    @property
    def terms(self) -> Indexes:
        """The term of each parameter."""
        counts = [len(self.points_m)] * 2 + [1, 1] + [self.beams.shape[1]] * len(self.beams)
        return np.arange(TERM_COUNT).repeat(counts)

    def locate(self, times_s: Floats | Indexes) -> Floats:
        """Return the positions [times, 2]. Beyond its knots a path keeps its velocity."""
        offsets = (times_s - self.origin_s) / KNOT_S
        return _locate_points(offsets, np.ascontiguousarray(self.points_m, float))

    def get_point(self, time_s: float) -> Point:
        x_m, y_m = self.locate(np.array([time_s]))[0].tolist()
        return x_m, y_m

    def build_course(self, time_s: int, since_s: int) -> Course:
        elapsed_s = min(max(time_s - self.first_s, 1), VELOCITY_S)
        earlier_m, point_m = self.locate(np.array([time_s - elapsed_s, time_s]))
        x_m_s, y_m_s = ((point_m - earlier_m) / elapsed_s).tolist()
        sd_m = float(np.interp(time_s, self.knot_times_s, self.sds_m))
        point = self.get_point(time_s)
        return Course(point, sd_m, (x_m_s, y_m_s), self.strength_cps, time_s, since_s)

    def resample(self, first_s: int, end_s: int) -> "Path":
        """Return the moving source with knots that cover `first_s` to `end_s`, and no more."""
        origin_s = first_s // BEAM_KNOT_S * BEAM_KNOT_S
        times_s = np.arange(origin_s, max(end_s, origin_s + 2 * KNOT_S) + KNOT_S, KNOT_S)
        beam_times_s = np.arange(origin_s, times_s[-1] + BEAM_KNOT_S, BEAM_KNOT_S)
        basis = build_basis((beam_times_s - self.origin_s) / BEAM_KNOT_S, self.beams.shape[1])
        sds_m = np.interp(times_s, self.knot_times_s, self.sds_m)
        path = replace(self, origin_s=origin_s, sds_m=sds_m, beams=self.beams @ basis.T)
        return path.replace_points(self.locate(times_s))

    def replace_points(self, points_m: Floats) -> "Path":
        """Return the source on the knots `points_m`, with the accelerations that they allow."""
        travels_m = np.hypot(*np.diff(points_m, axis=0).T).clip(max=MAX_TRAVEL_M)
        scales_m = ACCELERATION_M + ACCELERATION_PER_M * np.maximum(travels_m[1:], travels_m[:-1])
        return replace(self, points_m=points_m, accelerations_m=scales_m)

    def replace_spreads(self, spreads: Spreads) -> "Path":
        """Return the same rates under the prior `spreads`."""
        path = replace(self, spreads=spreads)
        return replace(path, scatter=self.scatter * (self.scatter_sds / path.scatter_sds)[:, None])

    def redirect(self, course: Course, branch_s: int) -> "Path":
        """Return the source that leaves its path at `branch_s`, in a straight line to `course`."""
        times_s, elapsed_s = self.knot_times_s, max(course.time_s - branch_s, 1)
        start_m = np.array(self.get_point(branch_s))
        line_m = start_m + np.outer((times_s - branch_s) / elapsed_s, course.point - start_m)
        return self.replace_points(np.where(times_s[:, None] > branch_s, line_m, self.points_m))

    def apply_step(self, step: Floats, scatter_step: Floats) -> "Path":
        """Return the path after `step` [parameters] and `scatter_step` [terms, slots]."""
        count = self.points_m.size
        log_strength = math.log(self.strength_cps) + step.item(count)
        return replace(
            self,
            points_m=self.points_m + step[:count].reshape(2, -1).T,
            strength_cps=math.exp(min(max(log_strength, MIN_LOG_STRENGTH), MAX_LOG_STRENGTH)),
            radial=self.radial + step.item(count + 1),
            beams=self.beams + step[count + 2 :].reshape(self.beams.shape),
            scatter=self.scatter + scatter_step,
        )

    def build_bases(self, times_s: Floats) -> list[Floats]:
        """Return, for each term, the weights [times, its parameters] of its value."""
        points = build_basis((times_s - self.origin_s) / KNOT_S, len(self.points_m))
        beams = build_basis((times_s - self.origin_s) / BEAM_KNOT_S, self.beams.shape[1])
        return [points] * 2 + [np.ones((len(times_s), 1))] * 2 + [beams] * len(self.beams)

    def compute_presence(self, edges_s: Indexes) -> Floats:
        """Return the share [bins, 1] of each bin in which the source is present."""
        inner_s = np.minimum(np.maximum(edges_s, self.first_s), self.end_s)
        shares: Floats = (inner_s[1:] - inner_s[:-1]) / (edges_s[1:] - edges_s[:-1])
        return shares[:, None]

    def compute_signature(self, detectors: Detectors, times_s: Floats) -> tuple[Floats, Floats]:
        """Return the cps [times, slots] while present, and d log(cps) / d term [terms, ...].

        A source without an anchor has one row for all times.
        """
        geometry, times_s = detectors.geometry, times_s if self.anchor else times_s[:1]
        bases = self.build_bases(times_s)
        scatter = np.zeros((len(SCATTER_TERMS), geometry.slot_count))
        scatter[: len(self.scatter)] = self.scatter * self.scatter_sds[:, None]
        rates_cps, exponents, slopes = _evaluate_path(
            detectors.coordinates,
            geometry.reference_m,
            geometry.attenuation_per_m,
            bases[X] @ self.points_m,
            bases[BEAMS] @ self.beams.T,
            scatter,
            float(self.radial),
        )
        rates_cps *= self.strength_cps * np.exp(exponents, out=exponents)
        return rates_cps, slopes

    def compute_prior(self, detectors: Detectors, prior: Prior) -> PathPrior:
        """Return the prior of the parameters and the scatter, given that of a source's strength."""
        if (anchor := self.anchor) is None:
            motion = np.full((1, 1), (2 * detectors.spacing_m) ** -2)  # it only damps the steps
            cost, gradients = 0.0, np.zeros((2, 1))
            log_normalizer = detectors.evaluate_position(self.points_m[0].tolist())
        else:
            offset = np.array([(anchor.time_s - self.origin_s) / KNOT_S])
            cost, log_normalizer, gradients, motion = _compute_motion_prior(
                np.ascontiguousarray(self.points_m.T, float),
                self.accelerations_m,
                build_basis(offset, len(self.points_m))[0] / anchor.sd_m,
                np.divide(anchor.point, anchor.sd_m),
            )
            prior = prior._replace(levels=((1, anchor.strength_cps, ANCHOR_LOG_SD),))
        log_density, slope, strength = prior.evaluate_levels(np.log([self.strength_cps]))[0]
        correlation, log_determinant = _invert_correlation(self.beams.shape[1])
        beam, lobe = self.spreads.beam, self.spreads.lobe
        weights = np.array([[beam], [beam], [lobe], [lobe]]) ** -2
        beam_gradients = self.beams @ correlation * weights
        cost += (np.vdot(self.beams, beam_gradients) + np.vdot(self.scatter, self.scatter)) / 2
        cost += (self.radial / RADIAL_SD) ** 2 / 2 - log_density
        log_normalizer += 2 * (log_determinant - len(correlation) * math.log(beam * lobe))
        gradient = gradients.ravel(), (-slope, self.radial / RADIAL_SD**2), beam_gradients.ravel()
        levels = np.array([[strength, 0], [0, RADIAL_SD**-2]])
        return PathPrior(
            float(cost),
            log_normalizer - math.log(RADIAL_SD),
            np.concatenate(gradient),
            [motion, motion, levels, *correlation * weights[:, None]],
        )


@compile_kernel
def _compute_motion_prior(
    points_m: Floats, accelerations_m: Floats, anchor_row: Floats, anchor: Floats
) -> tuple[float, float, Floats, Floats]:
    """Return the cost of `points_m` [2, knots], its normalizer, gradient, and precision per axis.

    A second difference a of scale s has Student's density with 2 degrees of freedom,
    (1 + |a|^2 / (2 s^2))^-2, so a path is straight except for a few turns and stops. The factor 2
    makes its Laplace integral 1. `points_m` @ `anchor_row` is standard normal about `anchor`.
    """
    count, cost, log_normalizer = len(anchor_row), 0.0, 0.0
    gradients, precision = np.zeros((2, count)), np.zeros((count, count))
    for first in range(count - 2):
        scale = 1 / accelerations_m[first] ** 2
        x_m = points_m[0, first] - 2 * points_m[0, first + 1] + points_m[0, first + 2]
        y_m = points_m[1, first] - 2 * points_m[1, first + 1] + points_m[1, first + 2]
        ratio = 1 + scale * (x_m**2 + y_m**2) / 2
        cost, log_normalizer = cost + 2 * math.log(ratio), log_normalizer + math.log(2 * scale)
        for row in range(3):
            weight = 2 * scale / ratio * SECOND_DIFFERENCE[row]
            gradients[0, first + row] += weight * x_m
            gradients[1, first + row] += weight * y_m
            for column in range(3):
                precision[first + row, first + column] += weight * SECOND_DIFFERENCE[column]
    speed_row = np.zeros(count)
    if count > 1:
        speed_row[-1], speed_row[-2] = 1 / (KNOT_S * SPEED_SD_M_S), -1 / (KNOT_S * SPEED_SD_M_S)
        log_normalizer -= 2 * math.log(KNOT_S * SPEED_SD_M_S)
    for axis in range(2):
        error, speed = -anchor[axis], 0.0
        for knot in range(count):
            error += anchor_row[knot] * points_m[axis, knot]
            speed += speed_row[knot] * points_m[axis, knot]
        cost += (error**2 + speed**2) / 2
        for knot in range(count):
            gradients[axis, knot] += anchor_row[knot] * error + speed_row[knot] * speed
    for row in range(count):
        for column in range(count):
            precision[row, column] += anchor_row[row] * anchor_row[column]
            precision[row, column] += speed_row[row] * speed_row[column]
    return cost, log_normalizer, gradients, precision


@functools.cache
def _invert_correlation(knot_count: int) -> tuple[Floats, float]:
    """Return the inverse of the beams' correlation exp(-|t - t'| / T), and its log determinant."""
    times_s = BEAM_KNOT_S * np.arange(knot_count)
    inverse = np.linalg.inv(np.exp(-np.abs(times_s[:, None] - times_s) / BEAM_CORRELATION_S))
    return inverse, float(np.linalg.slogdet(inverse)[1])


def build_standing_path(point: Point, strength_cps: float, first_s: int, slot_count: int) -> Path:
    return Path(
        origin_s=first_s,
        first_s=first_s,
        points_m=np.array([point]),
        sds_m=np.zeros(1),
        accelerations_m=np.zeros(0),
        strength_cps=strength_cps,
        beams=np.zeros((TERM_COUNT - BEAMS, 1)),
        scatter=np.zeros((1, slot_count)),
        spreads=STANDING_SPREADS,
    )


def build_moving_path(
    course: Course, waypoints: dict[int, Point], first_s: int, slot_count: int
) -> Path:
    """Return a source that has passed the `waypoints` at their times, and then kept `course`."""
    since_s = max([first_s, *(time_s + 1 for time_s in waypoints)])
    end_s = max(course.time_s, since_s) + 2 * KNOT_S
    waypoints = waypoints | {time_s: course.get_point(time_s) for time_s in (since_s, end_s)}
    times_s = sorted(waypoints)
    knots_s = np.arange(first_s, end_s, KNOT_S)
    points = np.interp(knots_s, times_s, [complex(*waypoints[time_s]) for time_s in times_s])
    return replace(
        build_standing_path(course.point, course.strength_cps, first_s, slot_count),
        points_m=np.column_stack([points.real, points.imag]),
        sds_m=np.full(len(knots_s), course.sd_m),
        scatter=np.zeros((len(SCATTER_TERMS), slot_count)),
        spreads=MOVING_SPREADS,
        anchor=course,
    ).resample(first_s, course.time_s)
