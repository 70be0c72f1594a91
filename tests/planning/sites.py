"""Uneven sites that the ground truth does not generate."""

import numpy as np

from gammamesh.model.site import Site


def build_site(*groups) -> Site:
    points = np.vstack(groups).astype(float)
    ids = tuple(f"d{row}" for row in range(len(points)))
    return Site(ids, points[:, 0].copy(), points[:, 1].copy(), np.full(len(points), 4.0))


def build_lattice(column_count, row_count, spacing_m=39.0, origin_m=(0, 0)):
    columns, rows = np.meshgrid(np.arange(column_count), np.arange(row_count))
    return np.column_stack([columns.ravel(), rows.ravel()]) * spacing_m + origin_m


UNEVEN_SITES = {
    "single": build_site([(5, 5)]),
    "pair": build_site([(0, 0), (100, 0)]),
    "coincident": build_site([(7, 7)] * 230),
    "indoor": build_site(build_lattice(7, 3, 1.2)),
    "fence": build_site(build_lattice(320, 1, 30.0)),
    "diagonal": build_site(np.arange(250)[:, None] * [20.0, 20.0]),
    "lattice": build_site(build_lattice(21, 19, origin_m=(590_000, 5_750_000))),
    "dense_yard": build_site(build_lattice(15, 15), build_lattice(25, 25, 3.0, (201, 201))),
    "islands": build_site(
        build_lattice(12, 12),
        build_lattice(4, 5, origin_m=(800, 0)),
        build_lattice(3, 2, origin_m=(9000, 4000)),
    ),
    "channel": build_site(build_lattice(70, 2), build_lattice(70, 2, origin_m=(0, 260))),
}


def edit_site(site, removed_ids=(), **positions):
    rows = dict(zip(site.ids, zip(site.x_m, site.y_m, strict=True), strict=True)) | positions
    rows = {name: position for name, position in rows.items() if name not in removed_ids}
    x_m, y_m = np.array(list(rows.values()), float).T
    return Site(tuple(rows), x_m, y_m, np.full(len(rows), 4.0))


def extend_site(site, points):
    return edit_site(site, **{f"d{row}": point for row, point in enumerate(points, len(site.ids))})
