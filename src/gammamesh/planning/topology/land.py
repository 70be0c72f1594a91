"""Which positions are land that a site should cover, from its detectors and outlines."""

from collections.abc import Sequence
from functools import cached_property
from typing import NamedTuple

import numpy as np
import shapely
from numpy.typing import NDArray
from scipy.spatial import Delaunay, KDTree
from shapely.geometry.base import BaseGeometry

from gammamesh.model.site import Bounds
from gammamesh.planning.topology.geometry import Points, label_graph, measure_spacings

MARGIN_SPACINGS = 0.75
"""The land beyond the outermost detectors. It includes the corners of a lattice's cells."""

Flags = NDArray[np.bool_]


class Area(NamedTuple):
    """`is_land` is None for a polygon that may hold both land and water."""

    polygon: shapely.Polygon
    is_land: bool | None


class LandMask:
    """Without an outline, land is what lies near detectors or is enclosed by a ring of them.

    A ring has no gap longer than `max_gap_m`. Later `areas` lie on top of earlier ones, as a pier
    does on water.
    """

    def __init__(self, detectors: Points, max_gap_m: float, areas: Sequence[Area] = ()) -> None:
        self._tree = KDTree(detectors)
        self._margins_m = MARGIN_SPACINGS * np.minimum(measure_spacings(detectors), max_gap_m)
        self._max_gap_m = max_gap_m
        self._areas = areas
        self._area_tree = shapely.STRtree([area.polygon for area in areas])

    def find_land(self, points: Points) -> Flags:
        distances_m, nearest = self._tree.query(points)
        is_inferred: Flags = distances_m <= self._margins_m[nearest]
        if not is_inferred.all() and self._tree.n > 3:
            triangulation, is_land_triangle = self._triangles
            offsets_m = points[~is_inferred] - self._tree.mins
            is_inferred[~is_inferred] = is_land_triangle[triangulation.find_simplex(offsets_m)]
        is_land = is_inferred.copy()
        bounds = shapely.envelope(shapely.linestrings([points.min(axis=0), points.max(axis=0)]))
        for index in np.sort(self._area_tree.query(bounds)):
            area = self._areas[index]
            is_inside = shapely.contains_xy(area.polygon, points[:, 0], points[:, 1])
            is_land[is_inside] = is_inferred[is_inside] if area.is_land is None else area.is_land
        return is_land

    def measure_land_outside(self, rectangles: Sequence[Bounds]) -> float:
        """Return the square meters of declared land that lie in none of `rectangles`."""
        land: BaseGeometry = shapely.Polygon()
        for area in self._areas:
            polygon = shapely.make_valid(area.polygon)
            land = land.union(polygon) if area.is_land else land.difference(polygon)
        return float(
            land.difference(shapely.union_all(shapely.box(*np.transpose(rectangles)))).area
        )

    @cached_property
    def _triangles(self) -> tuple[Delaunay, Flags]:
        """The flags have one more item, False, for the simplex -1 outside the convex hull."""
        # Joggled input lets Qhull triangulate detectors that lie on one line.
        triangulation = Delaunay(self._tree.data - self._tree.mins, qhull_options="QJ Qbb")
        corners = triangulation.points[triangulation.simplices]
        # Side i is opposite corner i, as `neighbors` is ordered.
        sides = np.roll(corners, 1, axis=1) - np.roll(corners, -1, axis=1)
        # Water reaches a triangle from outside the hull only across sides longer than the gap.
        triangles, open_sides = np.nonzero(np.linalg.norm(sides, axis=2) > self._max_gap_m)
        neighbors = triangulation.neighbors[triangles, open_sides] % (len(corners) + 1)
        labels = label_graph(np.array([triangles, neighbors]), len(corners) + 1)
        return triangulation, labels != labels[-1]
