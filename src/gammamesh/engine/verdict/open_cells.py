"""Tests which way the counts lean in the cells that have not excluded an onset.

After a shower or a gap, drift can leave a marginal cell too little information for an exclusion,
and rain can make it blind. `clear` does not wait for such a cell. But a source also keeps a cell
open, so in dry weather it is waived only while the newest counts do not favor a target source.

In rain, many cells have next to no information, and chance favors a source in some. The test is
then on all waived cells together. Their likelihood ratios, summed and divided by the number of land
cells, are the odds of a source in one of them. If `clear` needs odds of at most p, one test passes
a source at a random position in the region with a probability of at most p.
"""

import math

import numpy as np

from gammamesh.engine.arrays import Flags
from gammamesh.engine.background.history import Fit
from gammamesh.engine.background.readings import PAGE_S
from gammamesh.engine.detection.hypotheses import sum_logs
from gammamesh.engine.parameters import PARAMETERS
from gammamesh.engine.state.structures import EngineState
from gammamesh.engine.verdict.cell_classes import CellClasses
from gammamesh.engine.verdict.coverage import CellTable
from gammamesh.engine.verdict.excesses import EXCESS_PERIOD_S, ExcessTest

MAX_WET_ODDS = 0.015
"""[tuned] The odds p. Halving them costs 3 points of `clear` in rain (journal/waived-cells.md)."""


class OpenCellTest:
    """`is_withholding`: the counts leave a source too likely in the cells that `clear` waives."""

    def __init__(self, cells: CellTable, state: EngineState, excesses: ExcessTest) -> None:
        self._cells, self._state, self._excesses = cells, state, excesses
        self._was_excluded = self.is_withholding = False

    def update(self, fit: Fit, classes: CellClasses, *, is_excluded: bool) -> None:
        """Test at each multiple of EXCESS_PERIOD_S, and before a `clear` begins."""
        is_new_clear, self._was_excluded = is_excluded and not self._was_excluded, is_excluded
        if is_new_clear or fit.end_s % EXCESS_PERIOD_S == 0:
            self._test_cells(fit, classes)

    def _test_cells(self, fit: Fit, classes: CellClasses) -> None:
        state, table = self._state, self._cells
        is_open = (state.limits > table.target_cps) & classes.is_observed
        ages_s = fit.end_s - state.edges_s[:-1]
        # The result stands until the next test, and its verdict for one more page.
        is_due = ages_s > PARAMETERS.slow_deadline_s - EXCESS_PERIOD_S - PAGE_S
        is_standing = self._find_standing_cells() & classes.is_observed
        is_waived = (is_open[is_due].any(axis=0) | is_standing) & ~classes.is_required
        # An old baseline has gained drift, so it only continues a test that withholds `clear`.
        max_dry_s = np.inf if self.is_withholding else PARAMETERS.history_s
        self.is_withholding = False
        if is_waived.any():
            nats, _ = self._excesses.compare_cells(
                fit,
                state.edges_s[:-1][is_due & is_open.any(axis=1)],
                lambda marginal: table.measure_target_nats(marginal, 0.0),
                max_dry_s,
            )
            cell_nats = nats[:, is_waived].max(axis=0, initial=-np.inf)
            if fit.get_wetness() > PARAMETERS.dry_field:
                max_sum = MAX_WET_ODDS * max(table.is_land.sum(), 1)
                self.is_withholding = sum_logs(cell_nats) > math.log(max_sum)
            else:
                self.is_withholding = bool(cell_nats.max() > 0)

    def _find_standing_cells(self) -> Flags:
        """Return the cells that have an open onset before the verified time."""
        state, table = self._state, self._cells
        is_standing = np.zeros(len(table.points), bool)
        points = np.array([(cell.x_m, cell.y_m) for cell in state.open_cells]).reshape(-1, 2)
        is_standing[table.find_cells(points)] = True
        return is_standing if state.untested_cells is None else is_standing | state.untested_cells
