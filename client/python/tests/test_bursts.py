from concurrent.futures import ThreadPoolExecutor
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from threading import Barrier, Thread

from tidewater import Node

AT_ONCE = 150


def test_connections_outlast_answers_that_come_all_at_once() -> None:
    tick, ports = Barrier(AT_ONCE, timeout=60), set()

    class Relay(BaseHTTPRequestHandler):
        protocol_version = "HTTP/1.1"

        def do_GET(self) -> None:
            ports.add(self.client_address[1])
            tick.wait()
            self.wfile.write(b"HTTP/1.1 200 OK\r\nContent-Length: 2\r\n\r\nok")

    class Server(ThreadingHTTPServer):
        request_queue_size = AT_ONCE

    with Server(("127.0.0.1", 0), Relay) as server, Node(f"127.0.0.1:{server.server_port}", timeout=60) as node, ThreadPoolExecutor(AT_ONCE) as pool:
        Thread(target=server.serve_forever, daemon=True).start()
        for _ in range(3):
            assert list(pool.map(node.download, ["/"] * AT_ONCE)) == [b"ok"] * AT_ONCE
        server.shutdown()
    assert len(ports) < 2 * AT_ONCE  # threads may race for an idle connection
