"""The harnesses' process pool."""

import multiprocessing
import os
import time
from concurrent.futures.process import BrokenProcessPool

import pytest

from gammamesh.evaluation.workers import start_workers


def test_dead_worker_fails_its_task():
    with start_workers(1) as pool, pytest.raises(BrokenProcessPool):
        pool.submit(os._exit, 1).result()


def test_exception_ends_busy_workers():
    def interrupt_task():
        with start_workers(1) as pool:
            process_ids.append(pool.submit(os.getpid).result())
            pool.submit(time.sleep, 3600)
            raise KeyboardInterrupt

    process_ids = []
    with pytest.raises(KeyboardInterrupt):
        interrupt_task()
    assert process_ids[0] not in [process.pid for process in multiprocessing.active_children()]
