"""Everything that follows from a region's layout and configuration alone."""

import weakref
from dataclasses import dataclass

from gammamesh.engine.background.field import FieldModel
from gammamesh.engine.detection.fit import Locator, get_typical_strength
from gammamesh.engine.detection.screen import ScreenCells, build_screen_cells
from gammamesh.engine.detection.thresholds import Thresholds, compute_thresholds
from gammamesh.engine.geometry import Geometry
from gammamesh.engine.scene.priors import Priors, build_priors
from gammamesh.engine.scene.proposals import Proposer
from gammamesh.engine.verdict.coverage import CellTable
from gammamesh.model.config.detection import DetectionConfig
from gammamesh.model.site import RegionLayout


@dataclass(frozen=True)
class Tables:
    geometry: Geometry
    thresholds: Thresholds
    field: FieldModel
    cells: CellTable
    screen_cells: ScreenCells
    locator: Locator
    priors: Priors
    proposer: Proposer


_in_use = weakref.WeakValueDictionary[tuple[RegionLayout, DetectionConfig], Tables]()


def get_tables(layout: RegionLayout, config: DetectionConfig) -> Tables:
    """Return the tables, which the monitors of one region share."""
    if (tables := _in_use.get((layout, config))) is None:
        geometry, thresholds = Geometry(layout, config), compute_thresholds(layout, config)
        tables = _in_use[layout, config] = Tables(
            geometry,
            thresholds,
            FieldModel(geometry),
            CellTable(geometry, config, thresholds),
            build_screen_cells(geometry, is_dense=config.dense_scan),
            Locator(geometry, config),
            build_priors(thresholds, get_typical_strength(geometry, config)),
            Proposer(geometry),
        )
    return tables
