"""What the joint fit needs of each thing in a scene, and what it tells that thing."""

from collections.abc import Sequence
from typing import NamedTuple, Protocol, Self

from gammamesh.engine.arrays import Floats, Indexes
from gammamesh.engine.scene.detectors import Detectors
from gammamesh.engine.scene.time_axis import TimeAxis
from gammamesh.engine.scene.window import Window


class SlotTerm(NamedTuple):
    """The `steps` [bins, slots] times a factor N(`mean`, `variances` [slots]) for each slot."""

    steps: Floats
    mean: float
    variances: Floats


class Linearization(NamedTuple):
    """A term at its present parameters. Its `slot_terms` hold its rates and their scatter.

    The derivative of its steps by a separable parameter p is `profiles[rows[p]]` x `columns[p]`,
    with equal `rows` adjacent. The parameters of `dense` [parameters, bins, slots] follow those.
    `nats` is the log prior density, plus log(2 pi) / 2 for each parameter. `gradient` is its
    gradient, and `precision` a positive definite approximation of its negative Hessian.
    """

    nats: float
    slot_terms: Sequence[SlotTerm]
    profiles: Floats
    rows: Indexes
    columns: Floats
    precision: Floats
    gradient: Floats
    dense: Floats | None = None


class Posterior(NamedTuple):
    """What a fit of `scene` says of one term.

    `step` is the Gauss-Newton step of its parameters, and `whitener.T @ whitener` their covariance.
    `information` and `scores` are those of further steps, after that step.
    """

    window: Window
    scene: "Sequence[Term]"
    linearization: Linearization
    information: Floats
    scores: Floats
    step: Floats
    whitener: Floats


class Term(Protocol):
    """An immutable part of a scene, with parameters that are fitted jointly with all others."""

    def predict_excess(self, detectors: Detectors, axis: TimeAxis) -> Floats:
        """Return the cps [bins, slots] that it adds, apart from any rain."""

    def linearize(self, window: Window) -> Linearization: ...

    def retime(self, posterior: Posterior) -> tuple[float, Self]:
        """Return the log prior of its times, marginalized, and the term at the likeliest times.

        That is `self` if they are the present ones.
        """

    def apply_step(self, posterior: Posterior, damping: float) -> Self:
        """Return the term after `damping` times `posterior.step`, with its scales updated."""
