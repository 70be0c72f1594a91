"""An incident's evidence as one zip file, which is streamed."""

import asyncio
import hashlib
import io
import time
import zipfile
from collections.abc import AsyncIterator, Sequence
from pathlib import PurePosixPath

import msgspec

from gammamesh.desk.documents.attached_spectra import WAIT_TIMEOUT_S, SpectrumCache
from gammamesh.desk.documents.cited_readings import fetch_cited_readings, select_decisions
from gammamesh.desk.documents.content import PackageContent, PackagedFile
from gammamesh.desk.documents.incident_report import render_incident_report
from gammamesh.desk.documents.n42 import build_n42, build_spectra_n42
from gammamesh.desk.service import Desk
from gammamesh.desk.types.schema import HistoryEntry, Incident

CHECKSUMS_NAME = "SHA256SUMS"
OMISSIONS_NAME = "INCOMPLETE.txt"
COPY_TIMEOUT_S = 5.0
MAX_STEM_LENGTH = 50
"""Four bytes for each character leave a name within the 255 bytes of a file system."""
MAX_SUFFIX_LENGTH = 10


class _ZipStream(io.RawIOBase):
    """Collects what a ZipFile writes, for the response to take."""

    def __init__(self) -> None:
        self.chunks: list[bytes] = []

    def write(self, data: bytes) -> int:  # type: ignore[override]
        self.chunks.append(bytes(data))
        return len(data)

    def take_bytes(self) -> bytes:
        chunks, self.chunks = self.chunks, []
        return b"".join(chunks)


async def collect_content(
    desk: Desk,
    incident: Incident,
    history: list[HistoryEntry],
    spectrum_cache: SpectrumCache,
    timeout_s: float,
) -> PackageContent:
    """The readings of the first alarm and of the current estimate come first, then the newest."""
    created_at = time.time()
    is_exercise = desk.announcer.was_exercise(desk.incidents.entries[incident.incident])
    identification = desk.identifier.find_identification(incident)
    keys = [(item.region, item.sequence) for item in history if item.source and not item.is_lost]
    ranges = [(region, sequence, sequence) for region, sequence in keys]
    received = {
        (item.decision.region, item.decision.sequence): item
        for item in await desk.mirror.read_decisions(ranges)
    }
    required_keys = dict.fromkeys([*keys[:1], (incident.region, incident.sequence)])
    required = [received[key].decision for key in required_keys if key in received]
    optional = select_decisions(required, (received[key].decision for key in reversed(keys)))
    readings, (files, omissions) = await asyncio.gather(
        fetch_cited_readings(desk, required, optional, incident.first_s, timeout_s),
        _collect_files(desk, incident, spectrum_cache),
    )
    if any(item.is_lost for item in history):
        omissions.append("A resume has lost some of its decisions, and their readings.")
    included = (received[item.region, item.sequence] for item in readings.decisions)
    return PackageContent(
        site_name=desk.config.desk.site_name,
        deployment_id=desk.options.deployment_id,
        desk_index=desk.plan.desk_index,
        created_at=created_at,
        is_exercise=is_exercise,
        reference_distance_m=desk.config.detection.reference_distance_m,
        clock=desk.clock,
        geography=desk.geography,
        incident=incident,
        identification=identification,
        history=history,
        escalation_times=desk.outbox.list_escalation_times(
            (incident.incident, *incident.merged_incidents)
        ),
        readings=readings,
        decisions_json=b"[%s]" % b",".join(map(desk.mirror.encode_received_decision, included)),
        files=files,
        omissions=readings.omissions + omissions,
    )


async def _collect_files(
    desk: Desk, incident: Incident, spectrum_cache: SpectrumCache
) -> tuple[list[PackagedFile], list[str]]:
    """Return the intact attachments, and a sentence about each of the others."""
    files: list[PackagedFile] = []
    omissions: list[str] = []
    attachments = (item.attachment for item in incident.records if item.attachment)
    deadline = time.monotonic() + WAIT_TIMEOUT_S
    for number, attachment in enumerate(attachments, 1):
        timeout_s = 0.0 if omissions else COPY_TIMEOUT_S
        if (content := await desk.attachments.read_content(attachment.sha256, timeout_s)) is None:
            omissions.append(f"This desk has no intact copy of {attachment.name}.")
            continue
        name = PurePosixPath(attachment.name)
        path = f"attachments/{number:02}-{name.stem[:MAX_STEM_LENGTH]}"
        spectra = await spectrum_cache.read_spectra(
            attachment, content, deadline - time.monotonic()
        )
        files.append(PackagedFile(path + name.suffix[:MAX_SUFFIX_LENGTH], attachment, spectra))
    return files, omissions


def build_documents(content: PackageContent) -> dict[str, bytes]:
    """Return every member but the attachments and the checksums, by name. It can take seconds."""
    documents = {
        "report.html": render_incident_report(content).encode(),
        "incident.json": _format_json(content.incident),
        "records.json": _format_json(content.incident.records + content.incident.related_records),
        "history.json": _format_json(content.history),
        "decisions.json": msgspec.json.format(content.decisions_json),
    }
    if content.readings.reading_count:
        documents[f"incident-{content.incident.incident}.n42"] = build_n42(content)
    if (found := content.identification) is not None:
        documents["identification.json"] = _format_json(found)
        if found.spectra:
            name = f"spectra-{content.incident.incident}.n42"
            documents[name] = build_spectra_n42(content, found)
    if content.omissions:
        documents[OMISSIONS_NAME] = "".join(f"{line}\n" for line in content.omissions).encode()
    return documents


def _format_json(value: object) -> bytes:
    return msgspec.json.format(msgspec.json.encode(value))


async def stream_zip(
    desk: Desk, documents: dict[str, bytes], files: Sequence[PackagedFile]
) -> AsyncIterator[bytes]:
    """Yield the zip file, with one chunk of an attachment in memory at a time."""
    stream, checksum_lines = _ZipStream(), []
    archive = zipfile.ZipFile(stream, "w")

    def build_member(path: str) -> zipfile.ZipInfo:
        member = zipfile.ZipInfo(path, time.localtime()[:6])
        member.external_attr, member.compress_type = 0o644 << 16, zipfile.ZIP_DEFLATED
        return member

    def add_member(path: str, data: bytes) -> bytes:
        archive.writestr(build_member(path), data, compresslevel=1)
        checksum_lines.append(f"{hashlib.sha256(data).hexdigest()}  {path}\n")
        return stream.take_bytes()

    for path, document in documents.items():
        yield await asyncio.to_thread(add_member, path, document)
    for file in files:
        with archive.open(build_member(file.path), "w") as member_file:
            async for chunk in desk.store.attachments.read_chunks(file.attachment.sha256):
                await asyncio.to_thread(member_file.write, chunk)
                yield stream.take_bytes()
        checksum_lines.append(f"{file.attachment.sha256}  {file.path}\n")
    yield add_member(CHECKSUMS_NAME, "".join(checksum_lines).encode())
    archive.close()
    yield stream.take_bytes()
