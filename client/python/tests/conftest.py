"""Nodes on real sockets, which give scripted answers."""

import json
import threading
import time
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from types import SimpleNamespace
from urllib.parse import parse_qsl, urlsplit

import pytest

# By their relays' seats.
GENESES = {
    seats: {"name": "", "seed": "0", "prover": "free", "rated_items_per_s": 0, "block_interval_ms": 2000, "setup_secret": "00" * 32, "relays": [{}] * seats, "builders": [{}] * 4}
    for seats in (4, 10)
}


class Handler(BaseHTTPRequestHandler):
    def do_GET(self):
        url, node = urlsplit(self.path), self.server
        if url.path == "/v1/genesis":
            return self.reply(200, node.genesis)
        if self.headers["Expect"]:
            self.send_response_only(node.early.pop(0) if node.early else 100)
            self.end_headers()
        request = SimpleNamespace(path=url.path, query=dict(parse_qsl(url.query)), body=self.rfile.read(int(self.headers["Content-Length"] or 0)))
        request.closes = self.headers["Connection"] == "close"
        if self.headers["Expect"] and not request.body:
            return
        answer = node.answers[min(len(node.requests), len(node.answers) - 1)]
        node.requests.append(request)
        if answer is None:
            return
        self.reply(*(answer(request) if callable(answer) else answer))

    def reply(self, status, said):
        self.send_response(status)
        self.send_header("Content-Type", "application/vnd.tidewater.frames" if isinstance(said, bytes) else "application/json")
        self.end_headers()
        self.wfile.write(said if isinstance(said, bytes) else (said if isinstance(said, str) else json.dumps(said)).encode())

    do_POST = do_GET

    def log_message(self, *_):
        pass


@pytest.fixture
def says():
    """Starts a node that gives its answers in turn, and repeats the last. For None it hangs up. `early` are its first statuses for `Expect`."""
    nodes = []

    def start(*answers, early=(), seats=4):
        node = ThreadingHTTPServer(("127.0.0.1", 0), Handler)
        node.answers, node.requests, node.url = answers, [], f"127.0.0.1:{node.server_port}"
        node.early, node.genesis = list(early), GENESES[seats]
        threading.Thread(target=node.serve_forever, args=[0.01]).start()
        nodes.append(node)
        return node

    yield start
    for node in nodes:
        node.shutdown()
        node.server_close()


@pytest.fixture
def down():
    """The address of a node that takes no connection."""
    with ThreadingHTTPServer(("127.0.0.1", 0), Handler, bind_and_activate=False) as node:
        node.server_bind()
        yield f"127.0.0.1:{node.server_port}"


@pytest.fixture(autouse=True)
def clock(monkeypatch):
    """Time passes only by sleeping."""
    now = [time.time()]
    monkeypatch.setattr(time, "sleep", lambda seconds: now.append(now[-1] + seconds))
    monkeypatch.setattr(time, "time", lambda: now[-1])
    monkeypatch.setattr(time, "monotonic", lambda: now[-1])
