"""A `taky` server on loopback, and a client that collects the events which it relays."""

import contextlib
import socket
import subprocess
import sys
import threading
import time

from lxml import etree

from tests.desk.scripted_desk import wait_until


class TakServer:
    """With `tls_paths`, it presents that certificate, and requires it of its clients."""

    def __init__(self, directory, tls_paths=()):
        with socket.create_server(("127.0.0.1", 0)) as probe:
            self.port = probe.getsockname()[1]
        self.url = f"{'tls' if tls_paths else 'tcp'}://127.0.0.1:{self.port}"
        self._config_path, self.process = directory / "taky.conf", None
        text = f"[taky]\nbind_ip=127.0.0.1\nroot_dir=.\n[cot_server]\nport={self.port}\n"
        text += "[ssl]\ncert_db=certificates.txt\n"
        if tls_paths:
            text += "enabled=true\nca={0}\ncert={0}\nkey={1}\n".format(*tls_paths)
        self._config_path.write_text(text)

    def start(self):
        command = [sys.executable, "-m", "taky.cot", "-l", "error", "-c", self._config_path]
        self.process = subprocess.Popen(command)
        wait_until(self._is_listening)

    def _is_listening(self):
        with socket.socket() as probe:
            return probe.connect_ex(("127.0.0.1", self.port)) == 0

    def stop(self):
        if self.process is not None:
            self.process.kill()
            self.process.wait()


class TakClient:
    """`events` are (Unix time of arrival, element). It reads until the server ends."""

    def __init__(self, server, tls_context=None):
        self.events = []
        self._socket = socket.create_connection(("127.0.0.1", server.port))
        if tls_context is not None:
            self._socket = tls_context.wrap_socket(self._socket, server_hostname="127.0.0.1")
        threading.Thread(target=self._read_events, daemon=True).start()

    def _read_events(self):
        parser = etree.XMLPullParser(tag="event")
        parser.feed(b"<stream>")
        with self._socket, contextlib.suppress(OSError):
            while data := self._socket.recv(65536):
                parser.feed(data)
                self.events += [(time.time(), event) for _, event in parser.read_events()]

    def wait_for_event(self, is_expected=lambda event: True):
        def find_event():
            return [event for _, event in self.events if is_expected(event)]

        return wait_until(find_event)[0]
