"""An HTTP server on loopback that records each request's method, and answers with `body`."""

import http.server
import ssl


class RecordingHandler(http.server.BaseHTTPRequestHandler):
    def handle_request(self):
        self.rfile.read(int(self.headers.get("Content-Length", 0)))
        self.server.methods.append(self.command)
        self.send_response(502 if self.command == "CONNECT" else 200)
        self.send_header("Content-Type", "application/json")
        self.end_headers()
        self.wfile.write(self.server.body)

    do_CONNECT = do_GET = do_POST = handle_request  # noqa: N815


class RecordingServer(http.server.ThreadingHTTPServer):
    def __init__(self, tls_context, body):
        super().__init__(("127.0.0.1", 0), RecordingHandler)
        self.url = f"{'https' if tls_context else 'http'}://127.0.0.1:{self.server_port}"
        self.methods, self.body, self._tls_context = [], body, tls_context

    def finish_request(self, request, client_address):
        if self._tls_context is None:
            return super().finish_request(request, client_address)
        with self._tls_context.wrap_socket(request, True, False) as connection:
            try:
                connection.do_handshake()
            except ssl.SSLError:
                # Closing with unread data would replace the TLS alert with a TCP reset.
                with open(connection.fileno(), "rb", closefd=False) as stream:
                    stream.read()
            else:
                super().finish_request(connection, client_address)
