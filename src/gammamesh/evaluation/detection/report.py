"""A suite's result as tables, target checks and plots."""

from collections.abc import Mapping, Sequence
from pathlib import Path

from msgspec import Struct


class Table(Struct):
    """Each row maps column names to cells. All rows have the same columns."""

    title: str
    rows: Sequence[Mapping[str, object]]


class Check(Struct):
    """`is_met` compares the point estimate with the target."""

    target: str
    measured: str
    is_met: bool


class Curve(Struct):
    label: str
    x: Sequence[float]
    y: Sequence[float]


class Plot(Struct):
    """Curves over a logarithmic y axis."""

    x_label: str
    y_label: str
    curves: list[Curve]


class Report(Struct):
    tables: list[Table]
    checks: list[Check] = []
    plot: Plot | None = None


def build_delay_plot(delays_by_label: Mapping[str, Sequence[int | None]]) -> Plot:
    times_s = list(range(181))
    curves = [
        Curve(
            label,
            times_s,
            [sum(delay is None or delay > t for delay in delays) / len(delays) for t in times_s],
        )
        for label, delays in delays_by_label.items()
    ]
    return Plot("Seconds since the source appeared", "Share not yet found", curves)


def format_markdown(report: Report) -> str:
    """Return the tables, then the checks, as aligned Markdown."""
    check_rows = [
        {
            "Target": check.target,
            "Measured": check.measured,
            "Result": "met" if check.is_met else "MISSED",
        }
        for check in report.checks
    ]
    tables = [*report.tables, Table("Targets", check_rows)]
    return "\n\n".join(_format_table(table) for table in tables if table.rows)


def _format_table(table: Table) -> str:
    lines = [list(table.rows[0]), *([str(cell) for cell in row.values()] for row in table.rows)]
    widths = [max(map(len, column)) for column in zip(*lines, strict=True)]
    lines.insert(1, ["-" * width for width in widths])
    body = "\n".join(f"| {' | '.join(map(str.ljust, line, widths))} |" for line in lines)
    return f"{table.title}:\n\n{body}"


def save_plot(plot: Plot, title: str, path: Path) -> None:
    from matplotlib.figure import Figure

    figure = Figure(figsize=(8, 5), layout="constrained")
    axes = figure.add_subplot(title=title, xlabel=plot.x_label, ylabel=plot.y_label)
    for curve in plot.curves:
        axes.plot(curve.x, curve.y, label=curve.label, marker="o" if len(curve.x) < 20 else None)
    if any(value > 0 for curve in plot.curves for value in curve.y):
        axes.set_yscale("log", nonpositive="mask")
    axes.grid(alpha=0.3)
    axes.legend()
    figure.savefig(path, dpi=110)
