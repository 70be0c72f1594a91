"""A webhook receiver on loopback."""

import http.server
import json


class WebhookHandler(http.server.BaseHTTPRequestHandler):
    def do_POST(self):
        body = self.rfile.read(int(self.headers["Content-Length"]))
        status_code = self.server.choose_status(json.loads(body))
        self.server.requests.append((status_code, self.headers, body))
        self.send_response(status_code)
        for name, value in self.server.response_headers.get(status_code, {}).items():
            self.send_header(name, value)
        self.end_headers()


class WebhookReceiver(http.server.ThreadingHTTPServer):
    request_queue_size = 128

    def __init__(self):
        super().__init__(("127.0.0.1", 0), WebhookHandler)
        self.url = f"http://127.0.0.1:{self.server_port}/hook"
        self.requests = []
        self.response_headers = {}
        self.choose_status = lambda payload: 204

    def list_events(self):
        payloads = [json.loads(body) for status, _, body in self.requests if status == 204]
        return [(payload["incident"]["incident"], payload["event"]) for payload in payloads]

    def list_kept_payloads(self):
        """Return the accepted payloads without the repeats of a key, as docs/api.md advises."""
        payloads = {}
        for status, headers, body in list(self.requests):
            if status == 204:
                payloads.setdefault(headers["Idempotency-Key"], json.loads(body))
        return list(payloads.values())
