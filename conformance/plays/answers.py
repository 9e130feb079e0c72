"""Questions and requests that the usual clients don't put, or don't judge."""

import asyncio
import contextlib
import json
import signal

from record import NEVER, now
from spec.codec import Reader
from spec.commitments import Item

from .play import play, sleep, together
from .sidecars import start_prover

SMALL = dict(relays=3, rate=6, asking=0.2, proofs=5, habits="plain", lifetime=(10, 20), cores=0.6)


@play(**SMALL | dict(relays=4, builders=1, round_trip=(20, 60)))
async def clients_clocks_behind(n):
    """No fault. Clients give `sent=` by clocks that are up to 2.5 s behind."""
    async def offer(relay, behind_ms):
        request = await n.make_item(15)
        reply = await relay.api.call(f"/v1/items?sent={int(now()) - behind_ms}", request)
        n.expect(23, reply.status == 200, f"{reply.status} {reply.json().get('code')} for a client that is {behind_ms} ms behind")

    await n.at(8)
    for behind_ms in (1000, 1300, 1600, 1900, 2500) * 2:
        await together(*(offer(relay, behind_ms) for relay in n.relays))


async def with_a_ledger(n):
    """The first relay's checker declines what has been paid, as one that knows balances would."""
    async def serve(reader, writer):
        with contextlib.suppress(OSError, EOFError, asyncio.CancelledError), contextlib.closing(writer):
            while True:
                head = (await reader.readuntil(b"\r\n\r\n")).lower()
                item = await reader.readexactly(int(head.split(b"content-length: ")[1].split()[0]))
                paid = Item.read(Reader(item)).id.hex() in n.paid
                writer.write(b"HTTP/1.1 422 No\r\nContent-Length: 4\r\n\r\npaid" if paid else b"HTTP/1.1 204 No Content\r\n\r\n")

    n.paid = set()
    await asyncio.start_unix_server(serve, n.folder / "app.sock")
    n.relays[0].flags = ["--app-socket", n.folder / "app.sock"]


@play(**SMALL | dict(relays=4, builders=1, prepare=with_a_ledger))
async def resent_past_a_checker(n):
    """A relay comes back on an old disk, and then an empty one. It is sent an included item again, which its checker now declines."""
    relay = n.relays[0]
    await n.at(4)
    await n.snapshot([relay])
    for how in (n.rollback, n.wipe):
        request = await n.make_item(100)
        while not (story := (await relay.api.call("/v1/items?wait=included", request)).json()).get("final"):
            await sleep(0.5)
        n.paid.add(story["id"])
        await n.bounce([relay], 0.5, how)
        until = now() + 12_000
        while now() < until:
            reply = await relay.api.call("/v1/items", request)
            n.expect(12, reply.status != 422, f"an included item is told {reply.json().get('code')}")
            await sleep(0.2)
        n.expect(31, reply.json().get("state") == "included", f"12 s after the start, an included item is told {reply.body[:200]}")


async def with_builders_provers(n):
    for builder in n.builders:
        start_prover(n, builder)
    await sleep(1)


@play(**SMALL | dict(builders=3, interval="0s", prepare=with_builders_provers, lifetime=(25, 30), loads=[(6, 0.001, 0), (NEVER, 6, 0.5)]))
async def provers_fail_while_idle(n):
    """With no chain, one builder's prover dies and another's hangs while their pools are empty. Then items come."""
    dead, hung = owners = n.builders[:2]
    await n.at(4)
    fault = n.begin("prover", owners)
    dead.prover.kill()
    hung.prover.send_signal(signal.SIGSTOP)
    await n.at(13)
    while now() < n.record.start + 28_000:
        for s in [s for s in n.record.sends if s.succeeded and s.answered + 4000 < now()][-1:]:
            for builder in owners:
                status = (await builder.api.call(f"/v1/items/{s.id}")).status
                n.expect(35, status != 404, f"{builder.name} says 404 of an item that was acknowledged 4 s before")
        await sleep(0.25)
    start_prover(n, dead)
    hung.prover.send_signal(signal.SIGCONT)
    await sleep(1)
    fault.end = now()
    await sleep(12)


@play(**SMALL | dict(builders=1, prepare=with_builders_provers))
async def builder_before_its_prover(n):
    """The only builder and its prover are killed, and the builder is back 15 s before the prover."""
    builder = n.builders[0]
    await n.at(12)
    fault = n.begin("prover", [builder])
    builder.prover.kill()
    await n.bounce([builder], 0.5)
    await sleep(15)
    start_prover(n, builder)
    await sleep(1)
    fault.end = now()
    await sleep(15)


@play(**SMALL | dict(lifetime=(50, 60), settle=False, cores=0.8))
async def pool_of_a_builder_behind(n):
    """A builder is cut off from the others, and later its disk is full. It is asked for its whole pool, and for old items."""
    builder = n.builders[0]

    async def ask_during(trouble):
        trouble = n.spawn(trouble)
        while not trouble.done():
            reply = await builder.api.call("/v1/pool")
            final = {a.key for a in n.record.asks if a.what == "story" and a.status == 200 and a.said["final"] and a.answered + 3000 < reply.sent}
            stale = final.intersection(item["id"] for item in reply.json().get("items", ()))
            n.expect(34, not stale, f"the pool lists {len(stale)} items that were final 6 ticks before")
            for item in sorted(final)[:1]:
                status = (await builder.api.call(f"/v1/items/{item}")).status
                n.expect(35, status in (200, 503), f"{status} for a final item")
            await sleep(0.5)

    await n.at(8)
    await ask_during(n.part([builder], 15, n.builders))
    await sleep(8)
    await n.next("decided")
    await ask_during(n.disk_full([builder], 15))
    await sleep(8)


@play(**SMALL | dict(builders=1, interval="0s", lifetime=(4, 20), loads=[(20, 12, 3)]))
async def pool_and_listed_seals(n):
    """With no chain, short-lived and long-lived items share segments. The owner lists the pool, and asks to seal more of it than its limits allow."""
    builder = n.builders[0]
    await n.at(5)
    while now() < n.record.start + 25_000:
        reply = await builder.api.call("/v1/pool")
        items = reply.json()["items"]
        expired = [item for item in items if item["expiry_ms"] + 1000 < reply.sent]
        n.expect(2, not expired, f"the pool lists {len(expired)} expired items")
        if len(listed := [item["id"] for item in items if item["expiry_ms"] > now() + 3000][:4]) == 4:
            for limit in ({"max_items": 2}, {"max_bytes": 120}):
                status = (await builder.api.call("/v1/batches", json.dumps({"items": listed} | limit).encode())).status
                n.expect(35, status == 400, f"{status} for a seal of four listed items with {limit}")
        await sleep(1)


@play(**SMALL | dict(loads=[(58, 100, 6)], asking=0.05, lifetime=(8, 12), payload=(0, 10), round_trip=(20, 60), cores=1.5))
async def stories_after_a_halt(n):
    """Half of the builders are down for 50 s, while one relay takes some 5,000 items that expire meanwhile."""
    await n.at(8)
    await n.bounce(n.builders[:2], 50)
    await sleep(15)
