"""The compiled loops of the scene's fit.

All work in step space: row b of a [bins, slots] array is the change of a rate at the start of bin
b. For each slot, the log likelihood ratio of further steps a [bins] is a's - a'Ia / 2, with the
`scores` s [bins, slots] and the `information` I [bins, bins, slots].
"""

import numpy as np

from gammamesh.engine.arrays import Floats, Indexes, compile_kernel


@compile_kernel
def compute_step_information(
    rates: Floats, weights: Floats, variances: Floats
) -> tuple[Floats, Floats]:
    """Return the information and the scores of a random walk that is observed as `rates`.

    `weights` are the observations' precisions, and `variances` those of the walk's steps. This is
    the recursion of de Jong and Penzer (Diagnosing shocks in time series, JASA 93, 1998).
    """
    bin_count, slot_count = rates.shape
    information = np.empty((bin_count, bin_count, slot_count))
    scores, kept = np.empty((bin_count, slot_count)), np.empty((bin_count, slot_count))
    for slot in range(slot_count):
        mean = variance = 0.0
        for index in range(bin_count):
            variance += variances[index, slot]
            kept[index, slot] = 1 / (1 + weights[index, slot] * variance)
            information[index, index, slot] = weights[index, slot] * kept[index, slot]
            scores[index, slot] = information[index, index, slot] * (rates[index, slot] - mean)
            mean += variance * scores[index, slot]
            variance *= kept[index, slot]
    for index in range(bin_count - 2, -1, -1):
        for slot in range(slot_count):
            scores[index, slot] += kept[index, slot] * scores[index + 1, slot]
            following = information[index + 1, index + 1, slot]
            information[index, index, slot] += kept[index, slot] ** 2 * following
        for later in range(index + 1, bin_count):
            for slot in range(slot_count):
                value = kept[index, slot] * information[index + 1, later, slot]
                information[index, later, slot] = information[later, index, slot] = value
    return information, scores


@compile_kernel
def multiply_profile(information: Floats, profile: Floats, out: Floats) -> None:
    """Set `out` [bins, slots] to I `profile`. Bins without a step cost nothing."""
    out[:] = 0
    for index in range(len(profile)):
        if profile[index] != 0:
            for other in range(len(profile)):
                for slot in range(out.shape[1]):
                    out[other, slot] += profile[index] * information[index, other, slot]


@compile_kernel
def absorb_steps(
    information: Floats, scores: Floats, profile: Floats, means: Floats, variances: Floats
) -> float:
    """Marginalize the steps `profile` [bins] times N(`means`, `variances`) [slots], in place.

    With q = a'Ia, r = a's - mean q and g = variance / (1 + variance q) for the profile a,
    s -= (mean + g r) Ia and I -= g Ia a'I. Return the log Bayes factor of that term:
    sum(mean (a's + r) + g r^2 - log(1 + variance q)) / 2.
    """
    bin_count, slot_count = scores.shape
    products = np.empty((bin_count, slot_count))
    multiply_profile(information, profile, products)
    precisions, totals = np.zeros(slot_count), np.zeros(slot_count)
    for index in range(bin_count):
        for slot in range(slot_count):
            precisions[slot] += profile[index] * products[index, slot]
            totals[slot] += profile[index] * scores[index, slot]
    gains, shifts, scaled = np.empty(slot_count), np.empty(slot_count), np.empty(slot_count)
    nats = 0.0
    for slot in range(slot_count):
        ratio = variances[slot] * max(precisions[slot], 0.0)
        residual = totals[slot] - means[slot] * precisions[slot]
        gains[slot] = variances[slot] / (1 + ratio)
        shifts[slot] = means[slot] + gains[slot] * residual
        nats += means[slot] * totals[slot] + shifts[slot] * residual - np.log1p(ratio)
    for index in range(bin_count):
        for slot in range(slot_count):
            scores[index, slot] -= shifts[slot] * products[index, slot]
            scaled[slot] = gains[slot] * products[index, slot]
        for other in range(bin_count):
            for slot in range(slot_count):
                information[index, other, slot] -= scaled[slot] * products[other, slot]
    return nats / 2


@compile_kernel
def compute_gram(products: Floats, profiles: Floats, rows: Indexes, columns: Floats) -> Floats:
    """Return the lower triangle of the information between all parameters.

    The steps of parameter p are `profiles[rows[p]]` x `columns[p]`, with equal `rows` adjacent.
    `products` [profiles, bins, slots] holds I times each profile.
    """
    count, bin_count, slot_count = len(rows), profiles.shape[1], columns.shape[1]
    gram, weighted = np.zeros((count, count)), np.empty(slot_count)
    for p in range(count):
        for q in range(p + 1):
            if q == 0 or rows[q] != rows[q - 1]:
                weighted[:] = 0
                for index in range(bin_count):
                    coefficient = profiles[rows[q], index]
                    if coefficient != 0:
                        for slot in range(slot_count):
                            product = products[rows[p], index, slot] * columns[p, slot]
                            weighted[slot] += coefficient * product
            total = 0.0
            for slot in range(slot_count):
                total += weighted[slot] * columns[q, slot]
            gram[p, q] = total
    return gram
