"""Run the full model check of election and recovery, then every mutant. Needs about 2 GB a worker.

python benchmarks/model_check.py [WORKER_COUNT]
"""

import sys
import time
from multiprocessing import Pool

from gammamesh.evaluation.model_check.mutants import MUTANTS
from gammamesh.evaluation.model_check.search import Bounds, Search

CHECKS = {
    "three terms, a delayed message": Bounds(3, delayed_count=1, restart_count=0),
    "a rollback, three terms": Bounds(3, 0, restart_count=1, rollback_count=1),
    "a rollback, a delayed message": Bounds(2, 1, restart_count=1, rollback_count=1),
    "a rollback, a client entry": Bounds(2, 0, 1, rollback_count=1, proposal_count=1),
    "a rollback, a reference": Bounds(2, 0, 1, 1, proposal_count=1, has_references=True),
    "a reference, a delayed message": Bounds(2, 1, 0, proposal_count=1, has_references=True),
    "a fetch, three terms": Bounds(3, 0, 0, has_fetches=True),
    "a fetch, a client entry": Bounds(2, 0, 0, proposal_count=1, has_fetches=True),
    "a fetch, a delayed message": Bounds(2, 1, 0, has_fetches=True),
    "a fetch, a rollback": Bounds(2, 0, 1, rollback_count=1, has_fetches=True),
    "a rollback and a restart": Bounds(2, 0, restart_count=2, rollback_count=1),
    "a rollback, witnesses": Bounds(2, 0, 1, rollback_count=1, has_witnesses=True),
    "the same, three terms, depth 16": Bounds(3, 0, 1, 1, has_witnesses=True, max_depth=16),
    "an intact restart, silent witnesses": Bounds(3, 0, restart_count=1, has_witnesses=True),
}


def run_check(name: str) -> bool:
    """Print the result, and return whether it is the expected one."""
    mutate, bounds = MUTANTS.get(name) or (None, CHECKS[name])
    start_s = time.process_time()
    result = Search(bounds, mutate).run()
    outcome = f"{result.violation}, in {len(result.trace)} steps" if result.violation else "safe"
    cost = f"{result.state_count:,} states, {time.process_time() - start_s:.0f} s"
    print(f"{'mutant that ' if mutate else ''}{name}: {outcome} ({cost})", flush=True)
    if result.violation and not mutate:
        print(*result.trace, sep="\n", flush=True)
    return bool(result.violation) == bool(mutate)


if __name__ == "__main__":
    with Pool(int(sys.argv[1]) if sys.argv[1:] else 1, maxtasksperchild=1) as pool:
        sys.exit(not all(pool.map(run_check, [*CHECKS, *MUTANTS], chunksize=1)))
