#!/usr/bin/env python3
"""An application for nodes that have --app-socket: see docs/adopting.md.

    app.py SOCKET

It has relays refuse items with no fee, and builders put the largest payments first.
"""

import contextlib
import hashlib
import http.server
import json
import os
import socketserver
import struct
import sys
from collections import namedtuple

HEADER = struct.Struct(">B8sq32sQQ32sQH")  # docs/protocol.md, section 3
Item = namedtuple("Item", "kind network expiry sender nonce fee target amount length body")


def items(data):
    """Yields the items that are joined in a request."""
    at = 0
    while at < len(data):
        fields = HEADER.unpack_from(data, at)
        end = at + HEADER.size + fields[-1]
        yield Item(*fields, data[at:end])
        at = end


def check(item):
    return (422, "this network asks a fee of at least 1") if item.fee == 0 else (204, "")


def order(candidates):
    largest = sorted(candidates, key=lambda item: -item.amount)[:100]
    return 200, json.dumps({"top": [hashlib.sha256(item.body).hexdigest() for item in largest], "rest": "fee"})


class Handler(http.server.BaseHTTPRequestHandler):
    def do_POST(self):
        asked = items(self.rfile.read(int(self.headers["Content-Length"])))
        status, answer = check(next(asked)) if self.path == "/check" else order(asked)
        self.send_response_only(status)
        self.end_headers()
        if answer:  # after a 204 the node may have hung up already
            self.wfile.write(answer.encode())


class Server(socketserver.ThreadingUnixStreamServer):
    request_queue_size = 64  # a relay makes up to 16 calls at once


if __name__ == "__main__":
    if len(sys.argv) != 2:
        sys.exit(__doc__)
    with contextlib.suppress(FileNotFoundError):
        os.remove(sys.argv[1])  # that of an earlier run
    Server(sys.argv[1], Handler).serve_forever()
