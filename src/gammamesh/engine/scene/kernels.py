"""The compiled loops of the scene's fit.

All work in step space: row b of a [bins, slots] array is the change of a rate at the start of bin
b. For each slot, the log likelihood ratio of further steps a [bins] is a's - a'Ia / 2, with the
`scores` s [bins, slots] and the information I [bins, bins].

I is never formed. An `information` array [FIRST_TERM + terms, bins, slots] holds its factors:
I = W - sum(v v') over the terms v. W is the information of a random walk, which is semiseparable:
W[b, c] = information[DIAGONAL, c] prod(information[DECAY, b:c]) for b <= c.
So a product with I costs bins x terms for each slot, and not bins x bins (journal/scene-cpu.md).
"""

import math

import numpy as np

from gammamesh.engine.arrays import Floats, Indexes, compile_kernel

DECAY, DIAGONAL, FIRST_TERM = range(3)

NEGLIGIBLE_NATS = 25.0
"""[spec] A hypothesis that trails the best one by more adds nothing to their sum."""


@compile_kernel
def add_products(out: Floats, factors: Floats, rows: Floats, first: int, stride: int) -> None:
    """Add `factors[k]` x `rows[first + k * stride]` to `out` [slots], for each k.

    Stores limit the speed of such a loop, so each pass adds up to four products.
    """
    index = 0
    while index < len(factors):
        row, count = first + index * stride, len(factors) - index
        if count >= 4:
            for slot in range(len(out)):
                out[slot] += (
                    factors[index, slot] * rows[row, slot]
                    + factors[index + 1, slot] * rows[row + stride, slot]
                    + factors[index + 2, slot] * rows[row + 2 * stride, slot]
                    + factors[index + 3, slot] * rows[row + 3 * stride, slot]
                )
            index += 4
        elif count >= 2:
            for slot in range(len(out)):
                out[slot] += (
                    factors[index, slot] * rows[row, slot]
                    + factors[index + 1, slot] * rows[row + stride, slot]
                )
            index += 2
        else:
            for slot in range(len(out)):
                out[slot] += factors[index, slot] * rows[row, slot]
            index += 1


@compile_kernel
def compute_step_information(
    rates: Floats, weights: Floats, variances: Floats
) -> tuple[Floats, Floats]:
    """Return the information and the scores of a random walk that is observed as `rates`.

    `weights` are the observations' precisions, and `variances` those of the walk's steps. This is
    the recursion of de Jong and Penzer (Diagnosing shocks in time series, JASA 93, 1998).
    """
    bin_count, slot_count = rates.shape
    information, scores = np.empty((FIRST_TERM, bin_count, slot_count)), np.empty(rates.shape)
    decays, diagonal = information[DECAY], information[DIAGONAL]
    for slot in range(slot_count):
        mean = variance = 0.0
        for index in range(bin_count):
            variance += variances[index, slot]
            decays[index, slot] = 1 / (1 + weights[index, slot] * variance)
            diagonal[index, slot] = weights[index, slot] * decays[index, slot]
            scores[index, slot] = diagonal[index, slot] * (rates[index, slot] - mean)
            mean += variance * scores[index, slot]
            variance *= decays[index, slot]
    for index in range(bin_count - 2, -1, -1):
        for slot in range(slot_count):
            scores[index, slot] += decays[index, slot] * scores[index + 1, slot]
            diagonal[index, slot] += decays[index, slot] ** 2 * diagonal[index + 1, slot]
    return information, scores


@compile_kernel
def multiply_steps(information: Floats, profile: Floats, scales: Floats) -> Floats:
    """Return I a [bins, slots] for a = `profile` [bins] x `scales` [bins, or 1 for all, slots]."""
    _, bin_count, slot_count = information.shape
    decays, diagonal, last = information[DECAY], information[DIAGONAL], len(scales) - 1
    terms = information[FIRST_TERM:].reshape(-1, slot_count)
    products, totals = np.empty((bin_count, slot_count)), np.zeros(slot_count)
    factors = np.zeros((len(information) - FIRST_TERM, slot_count))
    for index in range(bin_count - 1, -1, -1):
        row, step = scales[min(index, last)], profile[index]
        for slot in range(slot_count):
            total = diagonal[index, slot] * step * row[slot] + decays[index, slot] * totals[slot]
            products[index, slot] = totals[slot] = total
        for term in range(len(factors) if step != 0 else 0):
            for slot in range(slot_count):
                factors[term, slot] -= terms[term * bin_count + index, slot] * step * row[slot]
    totals[:] = 0
    has_stepped = False
    for index in range(bin_count):
        row, step = scales[min(index, last)], profile[index]
        has_stepped |= step != 0
        for slot in range(slot_count if has_stepped else 0):
            products[index, slot] += diagonal[index, slot] * totals[slot]
            totals[slot] = decays[index, slot] * (totals[slot] + step * row[slot])
        add_products(products[index], factors, terms, index, bin_count)
    return products


def reserve_terms(information: Floats, count: int) -> Floats:
    """Return a copy of `information` with `count` further terms, for `absorb_steps` to set."""
    extended = np.empty((len(information) + count, *information.shape[1:]))
    extended[: len(information)] = information
    return extended


@compile_kernel
def _sum_bins(profile: Floats, values: Floats, out: Floats) -> None:
    """Set `out` [slots] to `profile` [bins] @ `values`. A bin without a step costs nothing."""
    out[:] = 0
    for index in range(len(profile)):
        step = profile[index]
        for slot in range(len(out) if step != 0 else 0):
            out[slot] += step * values[index, slot]


@compile_kernel
def absorb_steps(
    information: Floats, scores: Floats, profile: Floats, means: Floats, variances: Floats
) -> float:
    """Marginalize the steps `profile` [bins] times N(`means`, `variances`) [slots], in place.

    With q = a'Ia, r = a's - mean q and g = variance / (1 + variance q) for the profile a,
    s -= (mean + g r) Ia, and the last term of `information` is set to sqrt(g) Ia. Return the log
    Bayes factor of those steps: sum(mean (a's + r) + g r^2 - log(1 + variance q)) / 2.
    """
    bin_count, slot_count = scores.shape
    products = multiply_steps(information[:-1], profile, np.ones((1, slot_count)))
    precisions, totals = np.empty(slot_count), np.empty(slot_count)
    _sum_bins(profile, products, precisions)
    _sum_bins(profile, scores, totals)
    roots, shifts, nats = np.empty(slot_count), np.empty(slot_count), 0.0
    for slot in range(slot_count):
        ratio = variances[slot] * max(precisions[slot], 0.0)
        residual, gain = (
            totals[slot] - means[slot] * precisions[slot],
            variances[slot] / (1 + ratio),
        )
        roots[slot], shifts[slot] = math.sqrt(gain), means[slot] + gain * residual
        nats += means[slot] * totals[slot] + shifts[slot] * residual - math.log1p(ratio)
    term = information[-1]
    for index in range(bin_count):
        for slot in range(slot_count):
            scores[index, slot] -= shifts[slot] * products[index, slot]
            term[index, slot] = roots[slot] * products[index, slot]
    return nats / 2


@compile_kernel
def project_steps(values: Floats, profiles: Floats, rows: Indexes, columns: Floats) -> Floats:
    """Return the product [parameters, slots] of each parameter's steps with `values` [bins, slots].

    The steps of parameter p are `profiles[rows[p]]` x `columns[p]`, with equal `rows` adjacent.
    The leading `profiles` must be the identity matrix [bins, bins].
    """
    products, totals = np.empty(columns.shape), np.empty(columns.shape[1])
    for index in range(len(rows)):
        row = rows[index]
        if row >= len(values) and (index == 0 or row != rows[index - 1]):
            _sum_bins(profiles[row], values, totals)
        projections = values[row] if row < len(values) else totals
        for slot in range(len(totals)):
            products[index, slot] = projections[slot] * columns[index, slot]
    return products


@compile_kernel
def compute_gram(
    information: Floats, profiles: Floats, rows: Indexes, columns: Floats, first: int
) -> tuple[Floats, Floats]:
    """Return the information between the parameters of `project_steps`, and each profile's a'Ia.

    Those are an upper triangle and [profiles, slots]. Both are 0 for parameters before `first`.
    """
    count, ones = len(rows), np.ones((1, columns.shape[1]))
    gram, precisions = np.zeros((count, count)), np.zeros((len(profiles), columns.shape[1]))
    for end in range(first + 1, count + 1):
        if end == count or rows[end] != rows[first]:
            profile = profiles[rows[first]]
            products = multiply_steps(information, profile, ones)
            _sum_bins(profile, products, precisions[rows[first]])
            couplings = project_steps(products, profiles, rows[:end], columns[:end])
            block = np.dot(couplings, columns[first:end].T)
            for other in range(end):
                for index in range(max(first, other), end):
                    gram[other, index] = block[other, index - first]
            first = end
    return gram, precisions


@compile_kernel
def sum_steps(profiles: Floats, rows: Indexes, columns: Floats, values: Floats) -> Floats:
    """Return the steps [bins, slots] that the parameters of `project_steps` make at `values`."""
    bin_count, slot_count = profiles.shape[1], columns.shape[1]
    steps, totals = np.zeros((bin_count, slot_count)), np.zeros(slot_count)
    for index in range(len(rows)):
        value = values[index]
        for slot in range(slot_count):
            totals[slot] += value * columns[index, slot]
        if index + 1 == len(rows) or rows[index + 1] != rows[index]:
            for other in range(bin_count):
                step = profiles[rows[index], other]
                for slot in range(slot_count if step != 0 else 0):
                    steps[other, slot] += step * totals[slot]
            totals[:] = 0
    return steps


@compile_kernel
def sum_information(information: Floats, weights: Floats) -> Floats:
    """Return the sums [sums, bins, bins] of I over the slots, times `weights` [sums, slots]."""
    _, bin_count, slot_count = information.shape
    decays, diagonal = information[DECAY], information[DIAGONAL]
    terms = information[FIRST_TERM:].reshape(-1, slot_count)
    sums, rows = np.empty((len(weights), bin_count, bin_count)), np.empty((bin_count, slot_count))
    factors, shares = np.empty((len(information) - FIRST_TERM, slot_count)), np.empty(slot_count)
    for index in range(bin_count):
        shares[:] = 1
        for term in range(len(factors)):
            for slot in range(slot_count):
                factors[term, slot] = -terms[term * bin_count + index, slot]
        for other in range(index, bin_count):
            for slot in range(slot_count):
                rows[other, slot] = shares[slot] * diagonal[other, slot]
                shares[slot] *= decays[other, slot]
            add_products(rows[other], factors, terms, other, bin_count)
        block = np.dot(weights, rows[index:].T)
        for row in range(len(weights)):
            for other in range(index, bin_count):
                sums[row, index, other] = sums[row, other, index] = block[row, other - index]
    return sums


@compile_kernel
def sum_scatter(
    rates_cps: Floats, profile: Floats, scores: Floats, precisions: Floats
) -> tuple[float, float]:
    """Return the sums over the slots of (rate a's)^2 and of rate^2 a'Ia, given `precisions`."""
    totals, observed, expected = np.empty(len(rates_cps)), 0.0, 0.0
    _sum_bins(profile, scores, totals)
    for slot in range(len(rates_cps)):
        observed += (rates_cps[slot] * totals[slot]) ** 2
        expected += rates_cps[slot] ** 2 * precisions[slot]
    return observed, expected


@compile_kernel
def score_timings(
    gram: Floats,
    scores: Floats,
    pairs: Indexes,
    scales: Floats,
    priors: Floats,
    present: int,
    jump: float,
    jump_variance: float,
) -> tuple[int, float, float]:
    """Return the likeliest timing of a change by `jump`, the log of all over it, and its gain.

    Timing t has the steps `scales[t]` (b[i] - b[j]) for i, j = `pairs[t]`, where the basis b has
    the information `gram`, and the `scores` given the `present` timing. Each may change the jump,
    with `jump_variance`.
    """
    totals, gains, best = np.empty(len(scores)), np.empty(len(priors)), 0
    for row in range(len(scores)):
        shared = gram[pairs[present, 0], row] - gram[pairs[present, 1], row]
        totals[row] = scores[row] + jump * scales[present] * shared
    for index in range(len(priors)):
        one, other, scale = pairs[index, 0], pairs[index, 1], scales[index]
        total = scale * (totals[one] - totals[other])
        precision = scale**2 * (gram[one, one] - 2 * gram[one, other] + gram[other, other])
        gain = (total - jump * precision) ** 2 * jump_variance / (1 + jump_variance * precision)
        gains[index] = priors[index] + jump * total + (gain - jump**2 * precision) / 2
        best = index if gains[index] > gains[best] else best
    odds = 0.0
    for gain in gains:
        if gain > gains[best] - NEGLIGIBLE_NATS:
            odds += math.exp(gain - gains[best])
    return best, math.log(odds), gains[best] - gains[present]
