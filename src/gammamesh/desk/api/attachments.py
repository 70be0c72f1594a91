"""Files that are attached to incidents. No file is ever served as a page."""

import asyncio
import re
from typing import Annotated, Any
from urllib.parse import quote

import msgspec
from fastapi import APIRouter, HTTPException, Query, Request, Response
from fastapi.responses import StreamingResponse
from starlette.requests import ClientDisconnect

from gammamesh.desk.api.access import ViewerDesk
from gammamesh.desk.api.actions import Action, Author, Check, Operator, describe_action
from gammamesh.desk.api.errors import describe_body_error
from gammamesh.desk.api.incidents import require_entry
from gammamesh.desk.api.regions import RETRY_HEADERS
from gammamesh.desk.api.support import build_json_response, describe_route
from gammamesh.desk.documents.attached_spectra import AttachedSpectra, has_spectrum_suffix
from gammamesh.desk.service import Desk
from gammamesh.desk.store.attachment_files import compute_sha256
from gammamesh.desk.types.records import MAX_ATTACHMENT_SIZE, Attachment, ImageType, Record

MAX_INCIDENT_SIZE = 200_000_000
MAX_BUFFERED_SIZE = 200_000_000
"""Of all uploads in progress, which are held in memory."""
UPLOAD_TIMEOUT_S = 900.0
COPY_TIMEOUT_S = 10.0
BINARY_MEDIA_TYPE = "application/octet-stream"
IMAGE_SIGNATURES: dict[bytes, ImageType] = {
    b"\xff\xd8\xff": "image/jpeg",
    b"\x89PNG\r\n\x1a\n": "image/png",
}
IMAGE_SUFFIXES = (".jpg", ".jpeg", ".png")
RESERVED_NAME_CHARACTER = re.compile(r'[<>:"|?*]')

FileName = Annotated[str, Query(min_length=1, max_length=255, description="The file's name.")]

router = APIRouter(prefix="/api", tags=["attachments"])


class AttachmentReceipt(Record, frozen=True, kw_only=True):
    """The file is stored, even with a `warning` about its content."""

    warning: str | None = None


def describe_upload(response_type: Any) -> dict[str, Any]:
    body = {"required": True, "content": {BINARY_MEDIA_TYPE: {}}}
    return describe_action(None, response_type) | {"openapi_extra": {"requestBody": body}}


def build_download_headers(name: str) -> dict[str, str]:
    """Return the headers with which a browser saves a response, and runs nothing in it."""
    return {
        "Content-Disposition": f"attachment; filename*=UTF-8''{quote(name, safe='')}",
        "Content-Security-Policy": "sandbox; default-src 'none'",
    }


def clean_file_name(name: str) -> str:
    """Return the last part of a path, without what a file system refuses or a screen hides."""
    name = re.split(r"[/\\]", name)[-1]
    name = "".join(char if char.isprintable() else "_" for char in name)
    return RESERVED_NAME_CHARACTER.sub("_", name).strip(" .") or "file"


def _check_size(name: str, size: int) -> None:
    if size > MAX_ATTACHMENT_SIZE:
        message = f"{name} exceeds the limit of {MAX_ATTACHMENT_SIZE / 1e6:.0f} MB for a file."
        raise HTTPException(413, message)


async def _read_upload(request: Request, name: str) -> bytes:
    _check_size(name, int(request.headers.get("Content-Length", 0)))
    state, content = request.app.state, bytearray()
    try:
        async with asyncio.timeout(UPLOAD_TIMEOUT_S):
            async for chunk in request.stream():
                content += chunk
                state.buffered_upload_size += len(chunk)
                _check_size(name, len(content))
                if state.buffered_upload_size > MAX_BUFFERED_SIZE:
                    message = "This desk is receiving too many files. Send it again."
                    raise HTTPException(503, message, RETRY_HEADERS)
    except (TimeoutError, ClientDisconnect):
        raise HTTPException(408, f"{name} did not arrive whole. Send it again.") from None
    finally:
        state.buffered_upload_size -= len(content)
    if not content:
        raise HTTPException(422, f"{name} is empty.")
    return bytes(content)


async def submit_attachment(
    author: Author, incident_id: str, action: Action, name: str, request: Request, check: Check
) -> Response:
    """Store the body of `request`, and then its record. 200 means that a peer has both."""
    desk, name, key = author.desk, clean_file_name(name), author.idempotency_key
    author.get_name(action)
    is_repeat = key is not None and bool(desk.log.list_records_with_key(key))
    if not is_repeat:
        check()
    content = await _read_upload(request, name)
    image_types = (item for prefix, item in IMAGE_SIGNATURES.items() if content.startswith(prefix))
    attachment = Attachment(
        name=name,
        size=len(content),
        sha256=await asyncio.to_thread(compute_sha256, content),
        image_type=next(image_types, None),
    )

    def check_total_size() -> dict[str, Any] | Record:
        fields, records = check(), require_entry(desk, incident_id).incident.records
        size = sum(item.attachment.size for item in records if item.attachment)
        if size + attachment.size > MAX_INCIDENT_SIZE:
            limit = f"the limit of {MAX_INCIDENT_SIZE / 1e6:.0f} MB"
            raise HTTPException(413, f"With {name}, the incident's files would exceed {limit}.")
        return fields

    if not is_repeat:
        check_total_size()
        await desk.attachments.write_content(content, attachment.sha256)
    record = await author.append_record(
        "attachment", incident_id, action, check_total_size, attachment=attachment
    )
    if is_repeat:  # The record may be a copy from a desk that failed before its content was copied.
        await desk.attachments.write_content(content, attachment.sha256)
    warning = await _find_content_warning(request, attachment, content)
    if any(peer.is_reachable for peer in desk.list_peers()):
        await desk.log.changed.wait_until(
            lambda: desk.attachments.is_replicated(record), COPY_TIMEOUT_S
        )
    receipt = AttachmentReceipt(**msgspec.structs.asdict(record), warning=warning)
    return await author.confirm_record(record, receipt)


async def _find_content_warning(
    request: Request, attachment: Attachment, content: bytes
) -> str | None:
    """Return why the content is not what its name says, while the sender can still replace it."""
    if attachment.name.lower().endswith(IMAGE_SUFFIXES) and attachment.image_type is None:
        return f"{attachment.name} is not a JPEG or PNG image, so it cannot be shown."
    result = await request.app.state.spectrum_cache.read_spectra(attachment, content)
    return f"It cannot be plotted. {result.error}." if result.error else None


@router.post("/incidents/{incident_id}/attachments", **describe_upload(AttachmentReceipt))
async def add_attachment(
    author: Operator,
    incident_id: str,
    request: Request,
    name: FileName,
    operator: Annotated[str | None, Query(description="With the shared token.")] = None,
    text: Annotated[str, Query(description="What the file is.")] = "",
) -> Response:
    """Attach the request's body, such as a handheld's spectrum or a photo."""
    try:
        action = msgspec.convert({"operator": operator, "text": text}, Action)
    except msgspec.ValidationError as error:
        raise HTTPException(422, describe_body_error(error)) from error
    require_entry(author.desk, incident_id)
    return await submit_attachment(author, incident_id, action, name, request, dict)


async def require_content(desk: Desk, sha256: str) -> tuple[Attachment, bytes]:
    if (attachment := desk.attachments.by_digest.get(sha256)) is None:
        raise HTTPException(404, f"There is no attachment {sha256}.")
    if (content := await desk.attachments.read_content(sha256)) is None:
        advice = "Try the other desk, or attach it again."
        message = f"This desk has no intact copy of {attachment.name} yet. {advice}"
        raise HTTPException(503, message, RETRY_HEADERS)
    return attachment, content


@router.get("/attachments/{sha256}", **describe_route(bytes, media_type=BINARY_MEDIA_TYPE))
async def download_attachment(desk: ViewerDesk, sha256: str) -> Response:
    """An attachment's content, byte for byte."""
    attachment, content = await require_content(desk, sha256)
    headers = build_download_headers(attachment.name) | {"Content-Length": str(len(content))}
    chunks = desk.store.attachments.read_chunks(sha256)  # A slow client must not hold `content`.
    return StreamingResponse(chunks, 200, headers, BINARY_MEDIA_TYPE)


@router.get("/attachments/{sha256}/spectra", **describe_route(AttachedSpectra))
async def list_attached_spectra(desk: ViewerDesk, sha256: str, request: Request) -> Response:
    """The foreground and background of a spectrum file, for plotting."""
    attachment, content = await require_content(desk, sha256)
    # The same content may also be attached under a name that is not a spectrum's.
    attachments = (record.attachment for record in desk.log.by_kind["attachment"])
    copies = (item for item in attachments if item and item.sha256 == sha256)
    attachment = next(filter(has_spectrum_suffix, copies), attachment)
    return build_json_response(
        await request.app.state.spectrum_cache.read_spectra(attachment, content)
    )
