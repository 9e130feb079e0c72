"""Sends one request again and again, on many connections from one address that no honest client has.

Its arguments are the host, the port, the connections and the seconds; its input is the request. It prints a count of each outcome.
"""

import asyncio
import json
import resource
import sys
from collections import Counter
from contextlib import closing

ADDRESS = "127.250.0.1"


async def flood(host, port, connections, seconds, request):
    counts = Counter()

    async def ask():
        reader, writer = await asyncio.open_connection(host, port, local_addr=(ADDRESS, 0))
        with closing(writer):
            while True:
                writer.write(request)
                head = (await reader.readuntil(b"\r\n\r\n")).lower()
                counts[f"answered {head.split()[1].decode()}"] += 1
                await reader.readexactly(int(head.partition(b"content-length:")[2].partition(b"\r")[0] or 0))
                while b"chunked" in head and len(await reader.readexactly(int(await reader.readline() or "0", 16) + 2)) > 2:
                    pass

    async def for_ever():
        while True:
            try:
                await ask()
            except (OSError, EOFError):
                counts["cut off"] += 1
            await asyncio.sleep(0.2)

    await asyncio.wait([asyncio.create_task(for_ever()) for _ in range(connections)], timeout=seconds, return_when=asyncio.FIRST_EXCEPTION)
    print(json.dumps(counts))


if __name__ == "__main__":
    resource.setrlimit(resource.RLIMIT_NOFILE, [resource.getrlimit(resource.RLIMIT_NOFILE)[1]] * 2)
    asyncio.run(flood(sys.argv[1], *map(int, sys.argv[2:]), sys.stdin.buffer.read()))
