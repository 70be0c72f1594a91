"""The compiled loops of the paths' fit. Slots are the last axis, so that each loop vectorizes."""

import math

import numpy as np

from gammamesh.engine.arrays import Floats, Indexes, compile_kernel


@compile_kernel
def whiten_terms(own: Floats) -> Floats:
    """Multiply `own` [terms, bins, slots] by F in place, and return F [terms, terms, slots].

    For each slot, F is the inverse of the Cholesky factor of 1 + own own'. This is Gram-Schmidt
    orthogonalization of the rows of [own, 1], which turns that identity matrix into F.
    """
    term_count, bin_count, slot_count = own.shape
    factors, totals = np.zeros((term_count, term_count, slot_count)), np.empty(slot_count)
    for term in range(term_count):
        factors[term, term] = 1
        for other in range(term + 1):
            totals[:] = 0
            for rows, count in ((own, bin_count), (factors, other + 1)):
                for index in range(count):
                    for slot in range(slot_count):
                        totals[slot] += rows[term, index, slot] * rows[other, index, slot]
            for slot in range(slot_count if other == term else 0):
                totals[slot] = 1 / math.sqrt(totals[slot])
            for rows, count in ((own, bin_count), (factors, other + 1)):
                for index in range(count):
                    row, earlier = rows[term, index], rows[other, index]
                    if other == term:
                        for slot in range(slot_count):
                            row[slot] *= totals[slot]
                    else:
                        for slot in range(slot_count):
                            row[slot] -= totals[slot] * earlier[slot]
    return factors


@compile_kernel
def sum_bins(
    rows: Floats, basis: Floats, terms: Indexes, whitened: Floats, residuals: Floats
) -> tuple[Floats, Floats, Floats]:
    """Return the parameters' information, that with the own terms `whitened`, and their scores.

    The residuals' derivative by parameter p is `basis[:, p]` [bins] times `rows[terms[p]]`
    [bins, slots]. A spline's basis is 0 in all but a few bins. The first result is a lower
    triangle, and the second is [parameters, own terms, slots].
    """
    (bin_count, count), (own_count, _, slot_count) = basis.shape, whitened.shape
    hessian, scores = np.zeros((count, count)), np.zeros(count)
    cross, products = np.zeros((count, own_count, slot_count)), np.empty((len(rows), len(rows)))
    used = np.empty(count, np.int64)
    for index in range(bin_count):
        for term in range(len(rows)):
            for other in range(term + 1):
                total = 0.0
                for slot in range(slot_count):
                    total += rows[term, index, slot] * rows[other, index, slot]
                products[term, other] = total
        used_count = 0
        for parameter in range(count):
            weight = basis[index, parameter]
            if weight == 0:
                continue
            used[used_count] = parameter
            used_count += 1
            row, total = rows[terms[parameter], index], 0.0
            for other in used[:used_count]:
                product = products[terms[parameter], terms[other]]
                hessian[parameter, other] += weight * basis[index, other] * product
            for slot in range(slot_count):
                total += row[slot] * residuals[index, slot]
            scores[parameter] += weight * total
            for own in range(own_count):
                for slot in range(slot_count):
                    cross[parameter, own, slot] += weight * row[slot] * whitened[own, index, slot]
    return hessian, cross, scores
