"""Two regions that accept a source at their border, and then replay their logs without the halo."""

import numpy as np
from msgspec.structs import replace

from gammamesh.engine import RegionMonitor, calibrate_region
from gammamesh.model.reading import NO_READING
from gammamesh.region.halo.subscriber import DROP_TIMEOUT_S
from tests.engine.builders.acceptances import accept_source
from tests.engine.synthetic import CONFIG, START_S, SyntheticSite, build_layout

SITE_LAYOUT = build_layout(8)
BORDER_X_M, HALO_M, SIZE_M = 156.0, 80.0, SITE_LAYOUT.bounds_m[2]
ONSET_S = START_S + 20
ACCEPTANCE_S, STOP_S, RESTART_S = ONSET_S + 68, ONSET_S + 119, ONSET_S + 155
HALO_HISTORY_S = 83


def build_region(region):
    specs = [replace(spec, region=int(spec.x_m > BORDER_X_M)) for spec in SITE_LAYOUT.detectors]
    specs = [spec for spec in specs if spec.region == region or abs(spec.x_m - BORDER_X_M) < HALO_M]
    left_m, right_m = (BORDER_X_M, SIZE_M) if region else (0.0, BORDER_X_M)
    return replace(
        SITE_LAYOUT,
        region=region,
        neighbors=(1 - region,),
        bounds_m=(left_m, 0.0, right_m, SIZE_M),
        detectors=tuple(specs),
    )


LAYOUTS = build_region(0), build_region(1)
COLUMNS = [[spec.index for spec in layout.detectors] for layout in LAYOUTS]


def advance_regions(monitors, logs, counts, first_s, end_s):
    for time_s in range(first_s, end_s):
        for region, monitor in enumerate(monitors):
            monitor.add_counts(time_s, counts[time_s : time_s + 1, COLUMNS[region]])
            logs[region] += monitor.advance(time_s)
            sources = logs[region][-1].sources if logs[region] else ()
            monitors[1 - region].observe_neighbor(region, sources, time_s)
            monitors[1 - region].observe_context(region, monitor.build_context(), time_s)


def create_site(seed):
    site = SyntheticSite(RESTART_S + 400 - START_S, seed, SITE_LAYOUT)
    point = BORDER_X_M + 8, site.generator.uniform(80, 230)
    site.add_source(point, 7.0, ONSET_S)
    return site, point


def replay_restart(site):
    """Return the monitors and each region's decisions after the restart."""
    counts, logs = site.draw_counts(), [[], []]
    states = [
        calibrate_region(layout, CONFIG, counts[:START_S, columns])
        for layout, columns in zip(LAYOUTS, COLUMNS, strict=True)
    ]
    monitors = [RegionMonitor(LAYOUTS[region], CONFIG, states[region]) for region in (0, 1)]
    advance_regions(monitors, logs, counts, START_S, ACCEPTANCE_S)
    source = next(source for log in logs for source in log[-1].sources)
    acceptance = accept_source(source, ACCEPTANCE_S - 2)
    for monitor, log in zip(monitors, logs, strict=True):
        log.append(monitor.accept_background(acceptance))
    advance_regions(monitors, logs, counts, ACCEPTANCE_S, STOP_S)
    lengths = list(map(len, logs))
    for region, layout in enumerate(LAYOUTS):
        monitors[region] = monitor = RegionMonitor(layout, CONFIG, states[region])
        is_own = np.array([spec.region == region for spec in layout.detectors])
        region_counts = counts[:RESTART_S, COLUMNS[region]]
        monitor.add_counts(START_S, np.where(is_own, region_counts, NO_READING)[START_S:STOP_S])
        for decision in logs[region]:
            monitor.advance_as_follower(decision.time_s)
            monitor.apply_decision(decision)
        monitor.advance_as_follower(STOP_S - 1)
        logs[region] += monitor.advance(RESTART_S - 1)
        monitor.add_counts(STOP_S - HALO_HISTORY_S, region_counts[STOP_S - HALO_HISTORY_S :])
    advance_regions(monitors, logs, counts, RESTART_S, site.end_s)
    return monitors, [log[length:] for log, length in zip(logs, lengths, strict=True)]


def replay_with_stop(site, stop_s, *, is_neighbor_stopped):
    """Return the source that region 0 lists at `stop_s`, and the last sources of region 1."""
    counts, logs = site.draw_counts(), [[], []]
    monitors = [
        RegionMonitor(layout, CONFIG, calibrate_region(layout, CONFIG, counts[:START_S, columns]))
        for layout, columns in zip(LAYOUTS, COLUMNS, strict=True)
    ]
    advance_regions(monitors, logs, counts, START_S, stop_s)
    (first,) = logs[0][-1].sources
    if is_neighbor_stopped:
        counts[stop_s:, site.points[:, 0] < BORDER_X_M] = NO_READING
        for time_s in range(stop_s, site.end_s):
            if time_s == stop_s + DROP_TIMEOUT_S:
                monitors[1].observe_neighbor(0, ())  # As `HaloSubscriber.poll` does.
            monitors[1].add_counts(time_s, counts[time_s : time_s + 1, COLUMNS[1]])
            logs[1] += monitors[1].advance(time_s)
    else:
        advance_regions(monitors, logs, counts, stop_s, site.end_s)
    return first, logs[1][-1].sources
