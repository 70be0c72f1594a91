import subprocess
import sys
import time
from types import SimpleNamespace

import psutil

from gammamesh.simulator.throttle import limit_cpu


def test_a_busy_process_gets_no_more_than_its_share_and_is_released():
    with subprocess.Popen([sys.executable, "-c", "while True: pass"]) as child:
        try:
            process, started_at = psutil.Process(child.pid), time.monotonic()
            with limit_cpu([SimpleNamespace(pid=child.pid)], 0.05):
                time.sleep(3)
                assert sum(process.cpu_times()[:2]) < 0.25 * (time.monotonic() - started_at)
            assert process.status() != psutil.STATUS_STOPPED
        finally:
            child.kill()
