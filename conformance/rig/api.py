"""An HTTP/1.1 client for one node. It keeps connections open, and never retries by itself."""

import asyncio
import json
from contextlib import aclosing, closing, suppress
from typing import NamedTuple

from record import now

PATIENCE_S = 30
IDLE_MS = 2000  # an older connection is not reused, lest the node be closing it
BROKEN = (OSError, EOFError)


class Reply(NamedTuple):
    sent: float
    answered: float
    status: int
    headers: dict
    body: bytes
    uploaded: bool = True

    def json(self):
        return json.loads(self.body) if "json" in self.headers.get("content-type", "") else {}


class Api:
    def __init__(self, host, port, headers=""):
        self.host, self.port, self.headers, self._idle = host, port, headers, []

    async def call(self, path, body=None, ask_first=False):
        """A GET, or a POST if there is a body, which with `ask_first` waits for 100 Continue. The status is 0 if no whole answer came."""
        sent = now()
        try:
            async with asyncio.timeout(PATIENCE_S):
                return Reply(sent, *await self._exchange(path, body, ask_first))
        except BROKEN:
            return Reply(sent, now(), 0, {}, b"")

    async def events(self, path):
        """Yields each server-sent event's fields, until the connection ends."""
        text = ""
        async with aclosing(self.chunks(path)) as chunks:
            async for chunk in chunks:
                *events, text = (text + chunk.decode()).split("\n\n")
                for event in events:
                    yield dict(line.split(": ", 1) for line in event.splitlines() if ": " in line)

    async def chunks(self, path):
        """Yields the pieces of a stream, until the connection ends."""
        with suppress(*BROKEN):
            reader, writer = await self._connect()
            with closing(writer):
                status, _ = await self._ask(reader, writer, path, None)
                while status == 200 and (chunk := await _chunk(reader)):
                    yield chunk

    def hang_up(self):
        while self._idle:
            self._idle.pop()[2].close()

    async def _exchange(self, path, body, ask_first):
        if self._idle and now() - self._idle[-1][0] > IDLE_MS:
            self.hang_up()
        reader, writer = self._idle.pop()[1:] if self._idle else await self._connect()
        try:
            status, headers = await self._ask(reader, writer, path, body, ask_first)
            uploaded = not ask_first or status == 100
            if status == 100:
                writer.write(body)
                status, headers = await _head(reader)
            answer = await reader.readexactly(int(headers.get("content-length", 0)))
            while "transfer-encoding" in headers and (chunk := await _chunk(reader)):
                answer += chunk
        except BaseException:
            writer.close()
            raise
        if headers.get("connection") == "close":
            writer.close()
        else:
            self._idle.append((now(), reader, writer))
        return now(), status, headers, answer, uploaded

    async def _connect(self):
        return await asyncio.open_connection(self.host, self.port, limit=1 << 20)

    async def _ask(self, reader, writer, path, body, ask_first=False):
        method, length = ("GET", "") if body is None else ("POST", f"Content-Length: {len(body)}\r\n")
        expect, body = ("Expect: 100-continue\r\n", None) if ask_first else ("", body)
        writer.write(f"{method} {path} HTTP/1.1\r\nHost: {self.host}:{self.port}\r\n{self.headers}{length}{expect}\r\n".encode() + (body or b""))
        return await _head(reader)


async def _head(reader):
    first, *lines = (await reader.readuntil(b"\r\n\r\n")).decode().strip().split("\r\n")
    return int(first.split()[1]), dict(line.lower().split(": ", 1) for line in lines)


async def _chunk(reader):
    size = int(await reader.readuntil(b"\r\n"), 16)
    return (await reader.readexactly(size + 2))[:-2]
