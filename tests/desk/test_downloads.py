"""Attachments are sent from their files in chunks."""

import asyncio

import pytest

from gammamesh.desk.http.backpressure import BackpressureLimiter
from gammamesh.desk.store.attachment_files import CHUNK_BYTES, AttachmentFiles
from gammamesh.storage.errors import StorageError
from tests.desk.test_attachments import ALARM, CONTENT, PATH, SHA256, attach_file
from tests.desk.test_package import serve_readings


@pytest.mark.parametrize("path", [PATH, "/api/incidents/0-1/package"])
def test_a_download_holds_only_a_chunk_of_an_attachment(desk, monkeypatch, path):
    desk.publish(ALARM)
    serve_readings(desk)
    attach_file(desk).raise_for_status()
    body_sizes, send_message = [], BackpressureLimiter._send

    async def record_size(limiter, scope, send, message):
        body_sizes.append(len(message.get("body", b"")))
        await send_message(limiter, scope, send, message)

    monkeypatch.setattr(BackpressureLimiter, "_send", record_size)
    assert len(desk.http.get(path).raise_for_status().content) >= len(CONTENT)
    assert max(body_sizes) < 2 * CHUNK_BYTES


def test_the_last_chunk_of_a_damaged_content_is_not_sent(tmp_path):
    files, chunks = AttachmentFiles(tmp_path), []

    async def read_damaged_content():
        await files.write_content(CONTENT)
        (tmp_path / "attachments" / SHA256).write_bytes(CONTENT[::-1])
        async for chunk in files.read_chunks(SHA256):
            chunks.append(chunk)

    with pytest.raises(StorageError, match="damaged"):
        asyncio.run(read_damaged_content())
    files.close()
    assert sum(map(len, chunks)) < len(CONTENT)
