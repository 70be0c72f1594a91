"""Conditions beyond those of the targets. They show where the engine's limits are."""

from gammamesh.evaluation.detection.placement import Conditions
from gammamesh.evaluation.detection.suites.delay import define_trial_suite
from gammamesh.evaluation.detection.suites.false_alarms import Episode, define_episode_suite
from gammamesh.simulator.ground_truth.scenario import Realism

_CONDITIONS = {
    "background 5 cps": Conditions(realism=Realism(background_cps=5)),
    "background 150 cps": Conditions(realism=Realism(background_cps=150)),
    "calibration 300 s": Conditions(calibration_s=300),
    "30 vehicles an hour": Conditions(realism=Realism(vehicles_per_hour=30)),
    "20% missing": Conditions(realism=Realism(missing_fraction=0.2)),
    "daily drift 10%": Conditions(realism=Realism(daily_drift_fraction=0.1)),
    "uneven sites": Conditions(realism=Realism(district_spread=0.4, siting_spread=0.3)),
}

SOURCES = define_trial_suite(
    "A target source under conditions beyond the targets.",
    _CONDITIONS
    | {
        "efficiency 25%, survey 5 m": Conditions(
            realism=Realism(efficiency_spread=0.25, survey_error_m=5)
        ),
        "3 hours after calibration": Conditions(lead_s=10_800),
    },
)
QUIET = define_episode_suite(
    "False alarms in an hour under conditions beyond the targets.",
    {name: Episode(conditions=conditions) for name, conditions in _CONDITIONS.items()}
    | {
        f"shower, {name}": Episode(shower_count=1, conditions=conditions)
        for name, conditions in _CONDITIONS.items()
    }
    | {
        "shower, 30% sheltered": Episode(
            shower_count=1, conditions=Conditions(realism=Realism(sheltered_fraction=0.3))
        ),
        "shower, response spread 35%": Episode(
            shower_count=1, conditions=Conditions(realism=Realism(rain_response_spread=0.35))
        ),
        "three crossing showers": Episode(shower_count=3),
        "obstruction for 3 min": Episode(obstruction_s=180),
        "obstruction for 40 min": Episode(obstruction_s=2400),
    },
)
