"""Runs tasks in worker processes, and stores results so that shards can be merged."""

import time
import traceback
import zlib
from collections.abc import Iterator, Sequence
from concurrent.futures import as_completed
from pathlib import Path
from typing import Any

import msgspec

from gammamesh.evaluation.detection.report import Check, Report
from gammamesh.evaluation.detection.suite import Options, Task
from gammamesh.evaluation.detection.suites import SUITES
from gammamesh.evaluation.workers import start_workers
from gammamesh.model.errors import InputError

FORMAT_VERSION = 1


class TaskResult(msgspec.Struct):
    """`rows` is a JSON array of the suite's row type. It is empty if the task raised `error`."""

    suite: str
    case: str
    number: int
    cpu_s: float
    rows: msgspec.Raw
    error: str | None = None


class ResultLine(msgspec.Struct):
    """One line of a result file. `checksum` is the CRC-32 of the rows."""

    version: int
    checksum: int
    options: Options
    result: TaskResult


def _run_task(job: tuple[str, Task]) -> bytes:
    name, task = job
    suite = SUITES[name]
    start_s = time.process_time()
    rows, error = b"[]", None
    try:
        rows = msgspec.json.encode(suite.run_task(task, suite.cases[task.case]))
    except (InputError, OSError):
        raise
    except Exception as exception:  # an engine failure is a result, and must not end a long run
        traceback.print_exc()
        error = repr(exception)
    cpu_s = time.process_time() - start_s
    result = TaskResult(name, task.case, task.number, cpu_s, msgspec.Raw(rows), error)
    return msgspec.json.encode(ResultLine(FORMAT_VERSION, zlib.crc32(rows), task.options, result))


def run_tasks(jobs: Sequence[tuple[str, Task]], worker_count: int) -> Iterator[bytes]:
    """Yield the encoded `ResultLine` of each (suite name, task) as it finishes."""
    if worker_count == 1 or len(jobs) <= 1:
        yield from map(_run_task, jobs)
        return
    with start_workers(min(worker_count, len(jobs))) as pool:
        for future in as_completed(pool.submit(_run_task, job) for job in jobs):
            yield future.result()


def decode_result(line: bytes) -> ResultLine:
    decoded = msgspec.json.decode(line, type=ResultLine)
    if decoded.version != FORMAT_VERSION:
        raise ValueError(f"format version {decoded.version}, expected {FORMAT_VERSION}")
    if zlib.crc32(bytes(decoded.result.rows)) != decoded.checksum:
        raise ValueError("the checksum does not match the rows")
    if decoded.result.suite not in SUITES:
        raise ValueError(f"unknown suite {decoded.result.suite!r}")
    return decoded


def read_results(path: Path) -> list[ResultLine]:
    results = []
    for line_number, line in enumerate(path.read_bytes().splitlines(), 1):
        try:
            results.append(decode_result(line))
        except (msgspec.DecodeError, ValueError) as error:
            raise InputError(f"{path}, line {line_number}: {error}") from error
    return results


def summarize_results(name: str, lines: Sequence[ResultLine]) -> Report:
    """Return the report of the suite `name`. A task that several files hold counts once."""
    suite = SUITES[name]
    options = lines[0].options
    if any(line.options != options for line in lines):
        raise InputError(f"the results of suite {name} come from runs with different options")
    results = {(line.result.case, line.result.number): line.result for line in lines}
    rows: dict[str, list[Any]] = {case: [] for case in suite.cases}
    for (case, _), result in sorted(results.items()):
        builtins = msgspec.json.decode(result.rows)
        rows[case] += [msgspec.convert(row, suite.row_type) for row in builtins]
    rows = {case: values for case, values in rows.items() if values}
    report = suite.summarize(rows, options) if rows else Report([])
    if failed := [result for result in results.values() if result.error]:
        first = f"{failed[0].case}, task {failed[0].number}: {failed[0].error}"
        report.checks.append(Check("No task fails", f"{len(failed)} failed; {first}", False))
    return report
