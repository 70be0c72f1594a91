"""Builders and checks that test_calibration_removal.py shares with other modules."""

from tests.engine.synthetic import START_S, SyntheticSite

CALIBRATION_S, REMOVAL_S, ONSET_S = 1800, 2400, 6000


def build_removal_site(removed_cps, removal_s, onset_s=ONSET_S, strength_cps=4.0):
    """Return a site at which a source follows one of `removed_cps` in the calibration."""
    site = SyntheticSite(onset_s + 90 - START_S)
    site.add_source((195, 195), removed_cps, 0, removal_s)
    site.add_source((195, 195), strength_cps, onset_s)
    return site
