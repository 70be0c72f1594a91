"""The frequent reviews of a moving source do not each classify the other peaks."""

from gammamesh.engine.detection.classifier import Classifier
from gammamesh.engine.second_review import SecondReview
from tests.engine.synthetic import START_S, SyntheticSite, list_incidents

SLOT, STEP_S = 88, START_S + 60


def test_a_peak_that_lacks_corroboration_awaits_its_retest_beside_a_moving_source(monkeypatch):
    site, review_times_s, test_times_s = SyntheticSite(130), set(), set()
    for time_s in range(START_S + 10, site.end_s):
        site.add_source((40 + 2.5 * (time_s - START_S), 60), 30.0, time_s, time_s + 1)
    site.rates[STEP_S:, SLOT] += 8
    review_second, classify_rise = SecondReview.review_second, Classifier.classify_rise

    def record_review(review, *arguments):
        review_second(review, *arguments)
        if review.reviewer.examined[SLOT]:
            review_times_s.add(review.time_s)

    def record_test(classifier, fit, *arguments):
        candidate = classify_rise(classifier, fit, *arguments)
        if candidate.slot == SLOT:
            test_times_s.add(fit.end_s)
        return candidate

    monkeypatch.setattr(SecondReview, "review_second", record_review)
    monkeypatch.setattr(Classifier, "classify_rise", record_test)
    assert len(list_incidents(site.replay()[1])) == 1
    assert 0 < len(test_times_s) < 0.7 * len(review_times_s)
