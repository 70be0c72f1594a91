"""The process pool of every harness."""

import multiprocessing
import signal
from collections.abc import Callable, Iterator
from concurrent.futures import ProcessPoolExecutor
from contextlib import contextmanager


@contextmanager
def start_workers(
    worker_count: int, initialize: Callable[[], object] | None = None
) -> Iterator[ProcessPoolExecutor]:
    """Yield a pool of new interpreters, each of which first calls `initialize`.

    A worker that dies fails the pending tasks. Only this process handles an interrupt. If the block
    raises an exception, the workers end at once.
    """
    context = multiprocessing.get_context("spawn")
    pool = ProcessPoolExecutor(worker_count, context, _start_worker, (initialize,))
    try:
        yield pool
    except BaseException:
        # `ProcessPoolExecutor.terminate_workers` needs Python 3.14.
        for process in list(pool._processes.values()):
            process.terminate()
        raise
    finally:
        pool.shutdown(cancel_futures=True)


def _start_worker(initialize: Callable[[], object] | None) -> None:
    signal.signal(signal.SIGINT, signal.SIG_IGN)
    if initialize:
        initialize()
