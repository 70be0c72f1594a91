"""An incident's counts as an ANSI N42.42-2011 file.

Each count is a spectrum of one channel. The standard's `GrossCounts` would be the natural element,
but SandiaSpecUtils, the reader of InterSpec, refuses a file that has nothing else.
"""

import re
import uuid
from collections import defaultdict
from collections.abc import Iterable, Mapping
from importlib.metadata import version
from xml.etree.ElementTree import Element, SubElement

from gammamesh.desk.documents.content import PackageContent
from gammamesh.desk.types.identification import IncidentIdentification
from gammamesh.desk.types.wording import STRENGTH_CAVEAT
from gammamesh.desk.types.xml_text import (
    add_children,
    format_date_time,
    format_decimal,
    serialize_document,
)
from gammamesh.model.site import DetectorSpec
from gammamesh.spectra.spectrum import BIN_EDGES_KEV

N42_NAMESPACE = "http://physics.nist.gov/N42/2011/N42"
ID_PREFIX = "gammamesh."
"""Starts every id but a detector's, from which `_assign_ids` removes all dots."""
CALIBRATION_ID = ID_PREFIX + "calibration"


def build_n42(content: PackageContent) -> bytes:
    readings, ids = content.readings, _assign_ids(content.readings.counts)
    root = _build_root(
        content,
        ids,
        "A spectrum of one channel is a gross count, and its energy calibration is nominal.",
        "A second that is absent was not cited, or has no reading. It is not a count of zero.",
        *readings.omissions,
    )
    calibration = SubElement(root, "EnergyCalibration", id=CALIBRATION_ID)
    add_children(calibration, CoefficientValues="0 3000 0")
    if backgrounds := {key: (sum(v.values()), len(v)) for key, v in readings.backgrounds.items()}:
        first_s, last_s = readings.background_s
        _add_measurement(
            root, content, ids, "Background", first_s, last_s + 1 - first_s, backgrounds
        )
    seconds: defaultdict[tuple[int, int], dict[DetectorSpec, tuple[int, int]]] = defaultdict(dict)
    for detector, series in readings.counts.items():
        for time_s, passes in series.items():
            for pass_index, count in enumerate(passes):
                seconds[time_s, pass_index][detector] = count, 1
    for (time_s, _), counts in sorted(seconds.items()):
        _add_measurement(root, content, ids, "Foreground", time_s, 1, counts)
    _add_analysis(root, content, ids.values())
    return serialize_document(root).encode()


def build_spectra_n42(content: PackageContent, found: IncidentIdentification) -> bytes:
    """A file of its own, since readers would add these spectra to the gross counts."""
    specs = {
        spec.id: spec
        for layout in content.geography.layouts
        for spec in sorted(layout.detectors, key=lambda spec: not spec.retired)
    }
    ids = _assign_ids(specs[item.detector] for item in found.spectra)
    root = _build_root(content, ids, f"Isotope class: {found.summarize().text}")
    calibration = SubElement(root, "EnergyCalibration", id=CALIBRATION_ID)
    add_children(calibration, EnergyBoundaryValues=" ".join(f"{e:.2f}" for e in BIN_EDGES_KEV))
    for item in found.spectra:
        spec, time_s = specs[item.detector], item.background_live_time_s
        background = {spec: (" ".join(map(str, item.background_counts)), time_s)}
        _add_measurement(
            root, content, ids, "Background", item.background_first_s, time_s, background
        )
        foreground = {spec: (" ".join(map(str, item.counts)), item.live_time_s)}
        duration_s = item.last_s + 1 - item.first_s
        _add_measurement(root, content, ids, "Foreground", item.first_s, duration_s, foreground)
    _add_analysis(root, content, ids.values())
    return serialize_document(root).encode()


def _build_root(content: PackageContent, ids: dict[DetectorSpec, str], *remarks: str) -> Element:
    attributes = {
        "n42DocUUID": str(uuid.uuid4()),
        "n42DocDateTime": format_date_time(content.created_at),
    }
    root = Element("RadInstrumentData", attributes, xmlns=N42_NAMESPACE)
    title = f"Incident {content.incident.incident} at {content.site_name}"
    for remark in ("EXERCISE: " * content.is_exercise + title, *remarks):
        add_children(root, Remark=remark)
    add_children(root, RadInstrumentDataCreatorName="gammamesh")
    _add_instrument(root, content)
    for detector, detector_id in ids.items():
        _add_detector(root, detector, detector_id)
    return root


def _assign_ids(detectors: Iterable[DetectorSpec]) -> dict[DetectorSpec, str]:
    """Return unique XML ids, which readers show as names. A valid detector id is kept."""
    ids: dict[DetectorSpec, str] = {}
    for detector in sorted(detectors, key=lambda item: item.index):
        name = re.sub(r"^(?![A-Za-z_])|[^A-Za-z0-9_-]", "_", detector.id)
        while name in ids.values():
            name += f"_{detector.index}"
        ids[detector] = name
    return ids


def _add_instrument(root: Element, content: PackageContent) -> None:
    instrument = SubElement(root, "RadInstrumentInformation", id=ID_PREFIX + "network")
    add_children(
        instrument,
        RadInstrumentManufacturerName="gammamesh",
        RadInstrumentIdentifier=content.deployment_id,
        RadInstrumentModelName="gammamesh",
        RadInstrumentClassCode="Network Area Monitor",
    )
    add_children(
        SubElement(instrument, "RadInstrumentVersion"),
        RadInstrumentComponentName="Software",
        RadInstrumentComponentVersion=version("gammamesh"),
    )


def _add_detector(root: Element, detector: DetectorSpec, detector_id: str) -> None:
    description = (
        f"{_format_grid_position(detector.x_m, detector.y_m)}, {detector.height_m:g} m high, "
        f"relative efficiency {detector.efficiency:g}. {detector.place}"
    )
    add_children(
        SubElement(root, "RadDetectorInformation", id=detector_id),
        RadDetectorName=detector.id,
        RadDetectorCategoryCode="Gamma",
        RadDetectorKindCode="Other",
        RadDetectorDescription=description.strip(),
    )


def _add_measurement(
    root: Element,
    content: PackageContent,
    ids: dict[DetectorSpec, str],
    class_code: str,
    start_s: int,
    duration_s: int,
    counts: Mapping[DetectorSpec, tuple[int | str, int]],
) -> None:
    """`counts` has each detector's (count or channel data, live time in seconds)."""
    measurement_id = f"{ID_PREFIX}{len(root)}"
    measurement = SubElement(root, "RadMeasurement", id=measurement_id)
    add_children(
        measurement,
        Remark=f"Site second {start_s}",
        MeasurementClassCode=class_code,
        StartDateTime=format_date_time(content.clock.convert_site_time(start_s)),
        RealTimeDuration=f"PT{duration_s}S",
    )
    for detector, (count, live_time_s) in counts.items():
        spectrum = SubElement(
            measurement,
            "Spectrum",
            id=f"{measurement_id}.{ids[detector]}",
            radDetectorInformationReference=ids[detector],
            energyCalibrationReference=CALIBRATION_ID,
        )
        add_children(spectrum, LiveTimeDuration=f"PT{live_time_s}S", ChannelData=str(count))
    for detector in counts:
        reference = {"radDetectorInformationReference": ids[detector]}
        state = SubElement(SubElement(measurement, "RadDetectorState", reference), "StateVector")
        _add_position(state, content, detector.x_m, detector.y_m)


def _add_analysis(root: Element, content: PackageContent, detector_ids: Iterable[str]) -> None:
    incident, analysis = content.incident, SubElement(root, "AnalysisResults")
    description = (
        f"{incident.headline}. Strength {incident.strength_cps:.3g} cps "
        f"({incident.strength_low_cps:.3g} to {incident.strength_high_cps:.3g}) at "
        f"{content.reference_distance_m:g} m. {incident.strength_text}. {STRENGTH_CAVEAT}"
    )
    add_children(analysis, AnalysisAlgorithmName="gammamesh", AnalysisResultDescription=description)
    add_children(
        SubElement(analysis, "RadAlarm", radDetectorInformationReferences=" ".join(detector_ids)),
        RadAlarmDateTime=format_date_time(incident.opened_at),
        RadAlarmCategoryCode="Gamma",
        RadAlarmDescription=f"Incident {incident.incident}: {incident.location_text}",
    )
    position = SubElement(SubElement(analysis, "GrossCountAnalysisResults"), "SourcePosition")
    add_children(position, Remark=f"The source is within {incident.radius_m:.1f} m at 95%.")
    if (point := _add_position(position, content, incident.x_m, incident.y_m)) is not None:
        add_children(point, GeoPointAccuracyValue=f"{incident.radius_m:.1f}")


def _add_position(
    parent: Element, content: PackageContent, x_m: float, y_m: float
) -> Element | None:
    """Return the `GeographicPoint`. A site without a CRS gets a description instead."""
    latitude, longitude = content.geography.convert_to_degrees(x_m, y_m)
    if latitude is None or longitude is None:
        add_children(parent, LocationDescription=_format_grid_position(x_m, y_m))
        return None
    point = SubElement(parent, "GeographicPoint")
    add_children(
        point, LatitudeValue=format_decimal(latitude), LongitudeValue=format_decimal(longitude)
    )
    return point


def _format_grid_position(x_m: float, y_m: float) -> str:
    """The schema allows punctuation in only one word of a `LocationDescription`."""
    return f"Site grid x_m={x_m:.2f},y_m={y_m:.2f}"
