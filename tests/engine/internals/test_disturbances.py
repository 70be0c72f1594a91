"""An accepted disturbance takes up its peak, so that the review of that peak ends."""

import numpy as np

from gammamesh.engine.background import smoother
from gammamesh.engine.detection.classifier import Hypothesis
from tests.engine.misreporting import find_nearest
from tests.engine.synthetic import START_S, SyntheticSite

POINT, ONSET_S = (195.0, 195.0), START_S + 200


def test_an_overdue_rise_that_stands_out_at_no_detector_gets_a_change_that_takes_it_up():
    site = SyntheticSite(1300)
    counts = site.draw_counts()
    monitor = site.create_monitor(counts)
    history, reviewer, slots = (
        monitor._review.history,
        monitor._review.reviewer,
        find_nearest(site, POINT, 9),
    )
    history.store.add_counts(START_S, counts[START_S:], 0)
    history.state.time_s = site.end_s - 1
    history.update_bins()
    fit = history.fit(site.end_s, is_fine=True)
    index, outputs = fit.find_bin(ONSET_S), fit.outputs.copy()
    sigmas, informations = np.zeros(100), outputs[index, smoother.INFORMATION]
    sigmas[slots] = 1.5
    outputs[index, smoother.SCORE] = sigmas * np.sqrt(informations)
    fit = fit._replace(outputs=outputs)
    squares = 20.0 * (np.arange(len(outputs)) == index)
    candidate = reviewer._classifier.classify_rise(fit, slots[0], squares, -np.inf)
    nats = {Hypothesis.SOURCE: 15.0, Hypothesis.FAULT: 0.0, Hypothesis.WIDE_OBSTRUCTION: 16.0}

    assert reviewer._rivals.accept_rise(candidate._replace(nats=nats), fit)

    refitted = history.fit(site.end_s, is_fine=True).outputs[index, smoother.INFORMATION]
    assert refitted @ candidate.template**2 < informations @ candidate.template**2 / 2
