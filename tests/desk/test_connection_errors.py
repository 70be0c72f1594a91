"""What the desk and its client make of a proxy's answers, and of a key with a passphrase."""

import subprocess

import httpx
import pytest

from gammamesh.desk.client import DeskClient
from gammamesh.desk.http.server import open_listener
from gammamesh.desk.outbound import load_tls_context
from gammamesh.model.errors import InputError


@pytest.mark.parametrize("status_code", [502, 503, 504])
def test_the_event_stream_continues_after_a_proxys_error(status_code):
    event = b'event: decision\ndata: {"sequence": 1}\n\n'
    responses = [httpx.Response(status_code), httpx.Response(200, content=event)]
    client = DeskClient("http://127.0.0.1:1", "token")
    client._client = httpx.Client(transport=httpx.MockTransport(lambda _: responses.pop(0)))
    assert next(client.follow_decisions()) == {"sequence": 1}


def test_a_key_with_a_passphrase_is_named(tls_paths, tmp_path):
    certificate, key, encrypted = *tls_paths, tmp_path / "encrypted.key"
    options = ["-in", key, "-out", encrypted, "-aes128", "-passout", "pass:secret"]
    subprocess.run(["openssl", "pkey", *options], check=True)
    with pytest.raises(InputError, match=r"encrypted\.key: the key has a passphrase"):
        load_tls_context(None, certificate, encrypted)
    with pytest.raises(InputError, match=r"encrypted\.key: the key has a passphrase"):
        open_listener("127.0.0.1", 0, certificate, encrypted)
