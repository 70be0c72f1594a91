"""What the checker found: violations, measured delays, and how much it examined."""

import math
from collections import Counter, defaultdict
from typing import NamedTuple

from scipy.stats import binom

from gammamesh.evaluation.detection.statistics import compute_quantile

SIGNIFICANCE = 0.001
MAX_LISTED_COUNT = 5


class Violation(NamedTuple):
    """`rule` starts with the promise. A missed deadline may come from an overloaded machine."""

    rule: str
    evidence: str
    is_deadline: bool


class Sample(NamedTuple):
    value: float
    limit: float
    subject: str


class Report:
    """`counts` says how many cases each rule met, so that a vacuous pass shows."""

    def __init__(self) -> None:
        self.violations: list[Violation] = []
        self.counts: Counter[str] = Counter()
        self.samples: dict[str, list[Sample]] = defaultdict(list)
        self._probabilities: dict[str, float] = {}

    def add_violation(self, rule: str, evidence: str, *, is_deadline: bool = False) -> None:
        self.violations.append(Violation(rule, evidence, is_deadline))

    def add_sample(
        self,
        name: str,
        value: float,
        subject: str,
        limit: float = math.inf,
        probability: float = 1.0,
    ) -> None:
        """Record a value that must be at most `limit` with that `probability`."""
        self.samples[name].append(Sample(value, limit, subject))
        self._probabilities[name] = probability

    def check_limits(self) -> None:
        """Report each measurement that exceeds its limit more often than chance explains."""
        for name, probability in self._probabilities.items():
            excesses = sorted(
                sample for sample in self.samples[name] if sample.value > sample.limit
            )
            chance = binom.sf(len(excesses) - 1, len(self.samples[name]), 1 - probability)
            if excesses and chance < SIGNIFICANCE:
                for value, limit, subject in reversed(excesses):
                    evidence = f"{value:.1f} exceeds {limit:.0f}: {subject}"
                    self.add_violation(name, evidence, is_deadline=True)

    def list_wrong_answers(self) -> list[Violation]:
        return [violation for violation in self.violations if not violation.is_deadline]

    def format_text(self) -> str:
        lines = [f"{count:>12,}  {name}" for name, count in self.counts.items()]
        lines += ["", f"{'':58} count     p50     p99     max  limit  over"]
        for name, samples in sorted(self.samples.items()):
            values, limit = [sample.value for sample in samples], max(s.limit for s in samples)
            figures = "".join(f"{compute_quantile(values, level):8.1f}" for level in (0.5, 0.99, 1))
            excess_count = sum(sample.value > sample.limit for sample in samples)
            excess = f"{limit:7.0f}{excess_count:6}" if limit < math.inf else ""
            lines.append(f"{name:58}{len(values):6}{figures}{excess}")
        for rule, count in Counter(violation.rule for violation in self.violations).items():
            examples = [violation for violation in self.violations if violation.rule == rule]
            kind = "MISSED DEADLINE" if examples[0].is_deadline else "VIOLATION"
            lines += ["", f"{kind} {rule} ({count})"]
            lines += [f"  {violation.evidence}" for violation in examples[:MAX_LISTED_COUNT]]
        wrong_count = len(self.list_wrong_answers())
        late_count = len(self.violations) - wrong_count
        return "\n".join([*lines, "", f"{wrong_count} violations, {late_count} missed deadlines"])
