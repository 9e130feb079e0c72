"""The recipes' open bugs, each of which is expected to fail."""

from collections.abc import Iterator
from contextlib import ExitStack
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from threading import Event, Thread

import httpx
import pytest
from test_follower import SHOP, follow, frame, item
from test_recipes import proxying


@pytest.mark.xfail(reason="bug 2186", strict=True, raises=AssertionError)
def test_a_deposit_that_one_node_has_pruned_is_read_from_the_next(monkeypatch: pytest.MonkeyPatch, capsys: pytest.CaptureFixture[str]) -> None:
    def stream() -> Iterator[bytes]:
        yield frame(b"alive")
        raise InterruptedError

    def answer(request: httpx.Request) -> object:
        oldest = {"pruned": 5, "archive": 1}[request.url.host]
        deposits = [item(name, height) for name, height in (("new", 6), ("old", 3)) if height >= oldest]
        return {
            "/v1/status": {"ready": True, "chain": {"checkpoint": "6:AAAA"}},
            "/v1/pool": {"items": []},
            "/v1/items": {"items": deposits, "searched": {"from_height": oldest, "to_height": 6}},
        }[request.url.path]

    follow(monkeypatch, stream(), answer, "pruned,archive", SHOP, "--after", "1")
    assert sorted(line.split()[0] for line in capsys.readouterr().out.splitlines()) == ["new", "old"]


@pytest.mark.xfail(reason="bug 2200", strict=True, raises=AssertionError)
def test_behind_nginx_a_posted_filter_leaves_a_paused_builder(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    paused, over = set[int](), Event()

    class Builder(BaseHTTPRequestHandler):
        """Answers each request with its own port, unless it is paused."""

        def do_GET(self) -> None:
            self.rfile.read(int(self.headers["Content-Length"] or 0))
            if (port := self.connection.getsockname()[1]) in paused:
                over.wait()
                return
            self.send_response(200)
            self.end_headers()
            self.wfile.write(b'{"port": %d}' % port)

        do_POST = do_GET

    monkeypatch.chdir(tmp_path)
    with ExitStack() as stack:
        nodes = [stack.enter_context(ThreadingHTTPServer(("127.0.0.1", 0), Builder)) for _ in range(8)]
        for node in nodes:
            Thread(target=node.serve_forever, args=[0.01]).start()
            stack.callback(node.shutdown)
        stack.callback(over.set)
        proxy = stack.enter_context(proxying("nginx", [f"127.0.0.1:{node.server_port}" for node in nodes]))

        def subscribe() -> httpx.Response:
            return httpx.post(f"http://{proxy.builder}/v1/stream/bodies", content=b"{}", timeout=60)

        paused.add(subscribe().json()["port"])
        assert any(subscribe().is_success for _ in range(2))
