"""Renders the HTML documents. They load nothing from the network, and run no script."""

from datetime import UTC, datetime, tzinfo

import jinja2

from gammamesh.desk.types import wording


def format_time(unix_time: float, zone: tzinfo = UTC) -> str:
    return f"{datetime.fromtimestamp(unix_time, zone):%Y-%m-%d %H:%M:%S %Z}"


ENVIRONMENT = jinja2.Environment(
    loader=jinja2.PackageLoader(__package__, "."),
    autoescape=True,
    undefined=jinja2.StrictUndefined,
    trim_blocks=True,
    lstrip_blocks=True,
)
ENVIRONMENT.filters |= {"time": format_time, "count": "{:,}".format}
ENVIRONMENT.globals["wording"] = wording


def render_template(name: str, **values: object) -> str:
    return ENVIRONMENT.get_template(name).render(values)
