"""Map projections. pyproj is imported on use, since metric site files do not need it."""

import numpy as np
from numpy.typing import NDArray

from gammamesh.model.errors import InputError

Coordinates = NDArray[np.float64]


def check_crs(crs: str) -> None:
    """Raise InputError unless `crs` names a projection with axes in meters."""
    import pyproj

    try:
        parsed = pyproj.CRS.from_user_input(crs)
    except pyproj.exceptions.CRSError:
        raise InputError(f"crs {crs!r} is unknown; expected a code such as EPSG:32631") from None
    if not parsed.is_projected or parsed.axis_info[0].unit_name != "metre":
        raise InputError(f"crs {crs!r} is not a projection in meters")


def choose_crs(longitudes: Coordinates, latitudes: Coordinates) -> str:
    """Return the UTM zone of the median position."""
    longitude, latitude = np.quantile([longitudes, latitudes], 0.5, axis=1, method="lower")
    zone = int((longitude + 180) // 6) % 60 + 1
    return f"EPSG:{(32600 if latitude >= 0 else 32700) + zone}"


def project_degrees(
    longitudes: Coordinates, latitudes: Coordinates, crs: str
) -> tuple[Coordinates, Coordinates]:
    """Return (x_m, y_m) in `crs` of WGS 84 positions."""
    import pyproj

    transformer = pyproj.Transformer.from_crs("EPSG:4326", crs, always_xy=True)
    x_m, y_m = transformer.transform(longitudes.tolist(), latitudes.tolist())
    return np.array(x_m), np.array(y_m)
