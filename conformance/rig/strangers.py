"""Floods both ports of one node, past each limit of docs/api.md, from addresses that no honest client has.

It is a program, so that it can't stall the clients. Its arguments are the host, the API's port, the peers' port and
the seconds; its input is a submission with a bad proof. It prints a count of each thing that befell it.
"""

import asyncio
import itertools
import json
import resource
import sys
from collections import Counter
from contextlib import closing

NETWORKS = 4


async def flood(host, api, peers, seconds, forgery):
    post = f"POST /v1/items HTTP/1.1\r\nHost: x\r\nContent-Length: {len(forgery)}\r\n\r\n".encode() + forgery
    counts, addresses = Counter(), (f"127.{200 + n % NETWORKS}.{n % 199}.{1 + n % 251}" for n in itertools.count())

    async def hold(what, port, first):
        reader, writer = await asyncio.open_connection(host, port, local_addr=(next(addresses), 0))
        with closing(writer):
            writer.write(first)
            while await reader.read(1 << 16):
                pass
        counts[f"{what} cut off"] += 1

    async def ask(what, port, request):
        reader, writer = await asyncio.open_connection(host, port, local_addr=(next(addresses), 0))
        with closing(writer):
            while True:
                writer.write(request)
                head = (await reader.readuntil(b"\r\n\r\n")).lower()
                counts[f"{what} answered {head.split()[1].decode()}"] += 1
                await reader.readexactly(int(head.partition(b"content-length:")[2].partition(b"\r")[0] or 0))
                await asyncio.sleep(0.1)

    async def for_ever(delay, attack, *arguments):
        await asyncio.sleep(delay)
        while True:
            try:
                await attack(*arguments)
            except (OSError, EOFError):
                counts[f"{arguments[0]} cut off"] += 1
            await asyncio.sleep(1)

    attacks = [(2100, hold, "silent connections", api, b""),
               (300, hold, "slow uploads", api, post[:4096]),
               (1040, hold, "streams", api, b"GET /v1/stream HTTP/1.1\r\nHost: x\r\n\r\n"),
               (40, ask, "bad proofs", api, post),
               (600, hold, "silent peers", peers, b""),
               (100, hold, "false handshakes", peers, b"\x16\x03\x01\x3f\xff" + bytes(1000))]
    tasks = [asyncio.create_task(for_ever(n / count, *attack)) for count, *attack in attacks for n in range(count)]
    await asyncio.wait(tasks, timeout=seconds, return_when=asyncio.FIRST_EXCEPTION)
    print(json.dumps(counts))


if __name__ == "__main__":
    resource.setrlimit(resource.RLIMIT_NOFILE, [resource.getrlimit(resource.RLIMIT_NOFILE)[1]] * 2)
    asyncio.run(flood(sys.argv[1], *map(int, sys.argv[2:]), sys.stdin.buffer.read()))
