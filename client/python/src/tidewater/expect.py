"""`Expect: 100-continue`, for which HTTPX does not wait by itself."""

from collections.abc import Iterator
from typing import Any

import httpcore

PATIENCE = 1.5  # seconds. A relay may take one to ask the builders, and a proxy may ignore the header.
MAX_HEAD = 8192


class Unsent(Exception):
    """None of the body was sent, so the request had no effect."""


class HeldBody:
    """The body of one request, which is sent only if the server doesn't answer first."""

    def __init__(self, body: bytes) -> None:
        self._body = body
        self._connection: Any = None

    def options(self) -> dict[str, Any]:
        """Arguments for HTTPX. Its `trace` shows only a new connection, so no connection is kept for the next try."""
        headers = {"Content-Length": str(len(self._body)), "Expect": "100-continue", "Connection": "close"}
        return {"content": self, "headers": headers, "trace": self._trace}

    def _trace(self, event: str, info: dict[str, Any]) -> None:
        if event.endswith((".connect_tcp.complete", ".start_tls.complete")):
            self._connection = info["return_value"]
        elif event.startswith("http2."):  # other requests may share it
            self._connection = None

    def __len__(self) -> int:
        return len(self._body)

    def __iter__(self) -> Iterator[bytes]:
        if not self._connection or not self._wanted():
            raise Unsent
        yield self._body

    def _wanted(self) -> bool:
        head = b""
        try:  # byte by byte, to leave the final answer to HTTPX
            while not head.endswith(b"\r\n\r\n") and len(head) < MAX_HEAD and (byte := self._connection.read(1, PATIENCE)):
                head += byte
        except httpcore.ReadTimeout:
            return not head
        return head.split()[1:2] == [b"100"]
