"""The load of the timetables: Poisson arrivals that never wait for an answer, with duplicates, replays and bad input among them."""

import asyncio
import json
import random

from acks import level_of
from record import Span, Submission, now
from scenarios import SEED
from spec.codec import PROOF_BYTES, Reader
from spec.commitments import ITEM_HEADER, Item
from spec.seats import seat

from .bundles import flip
from .fates import BODIES

HABITS = {"plain": 92, "duplicate": 2, "replay": 2, "forged-first": 1, "flawed": 3}

# Each turns a good request, given another item's, into a bad one.
DAMAGE = {
    "forged": lambda good, _: flip(good, -1),
    "borrowed-proof": lambda good, other: good[:-PROOF_BYTES] + other[-PROOF_BYTES:],
    "altered": lambda good, _: flip(good, 104),
    "wrong-network": lambda good, _: flip(good, 1),
    "truncated": lambda good, _: good[:-1],
    "oversized": lambda good, _: good + b"\0",
}
BAD_LIFETIME_S = {"expired": -1, "too-soon": 2, "too-late": 200}


class Prover:
    """`tidewater prove --stdin`."""

    def __init__(self, process):
        self.process, self.turn = process, asyncio.Lock()

    @classmethod
    async def start(cls, binary, genesis_file):
        return cls(await asyncio.create_subprocess_exec(
            binary, "prove", "--genesis", genesis_file, "--stdin",
            stdin=asyncio.subprocess.PIPE, stdout=asyncio.subprocess.PIPE, limit=1 << 22, pipesize=1 << 20))

    async def prove(self, **fields):
        self.process.stdin.write(json.dumps(fields).encode() + b"\n")
        async with self.turn:
            header = await self.process.stdout.readexactly(ITEM_HEADER)
            return header + await self.process.stdout.readexactly(int.from_bytes(header[-2:], "big") + PROOF_BYTES)

    async def close(self):
        self.process.stdin.close()
        await self.process.wait()


class Clients:
    def __init__(self, record, relays, provers):
        self.record, self.relays, self.provers = record, relays, provers

    async def play(self, scenario):
        draw, clients, overloads = random.Random(SEED), [], []
        at = until = self.record.start
        for load in scenario.loads:
            since, until = until, self.record.start + 1000 * load.until
            if load.per_second > scenario.shape.rating:
                continued = overloads and overloads[-1].end == since
                overloads.append(Span(overloads.pop().start if continued else since, until))
            weights = [(rank + 1) ** -load.skew * (load.shard in (None, seat(self.record.genesis, relay.number)[0]))
                       for rank, relay in enumerate(self.relays)]
            while (at := at + 1000 * draw.expovariate(load.per_second)) < until:
                if at > now():
                    await asyncio.sleep((at - now()) / 1000)
                relay = draw.choices(self.relays, weights)[0]
                client = self._client(random.Random(draw.random()), relay, at, scenario.lifetime)
                clients.append(asyncio.create_task(client))
        await asyncio.gather(*clients)
        for span in overloads:  # as they really were: on a busy machine, sends run behind the schedule
            sends = [s.sent for s in self.record.submissions if span.start <= s.meant < span.end]
            self.record.overloads.append(Span(min(sends), max(sends)))

    def note_bundled(self, relay, item, b, answer):
        BODIES[item.id.hex()] = item.body
        self.record.submissions.append(Submission(
            item.id.hex(), item.expiry, "", b.proof_start, relay.number, b.sent, b.sent, b.answered, b.status, answer, b.retry_after, b.waited, b.ack))

    async def forgery(self):
        return flip(await self._request(random.Random(SEED), 100), -1)

    async def _client(self, draw, relay, meant, lifetimes):
        habit = draw.choices(list(HABITS), HABITS.values())[0]
        flaw = draw.choice([*DAMAGE, *BAD_LIFETIME_S]) if habit == "flawed" else ""
        other = draw.choice([node for node in self.relays if node is not relay])
        request = await self._request(draw, BAD_LIFETIME_S.get(flaw) or draw.uniform(*lifetimes))
        if flaw in DAMAGE:
            request = DAMAGE[flaw](request, await self._request(draw, 60))
        if habit == "forged-first":
            await self._send(relay, flip(request, -PROOF_BYTES // 2), meant, "forged")
        targets = [relay, other] if habit == "duplicate" else [relay]
        statuses = await asyncio.gather(*(self._send(target, request, meant, flaw) for target in targets))
        if statuses == [0] and not flaw:
            await self._send(other, request, now())
        if habit == "replay":
            await asyncio.sleep(draw.uniform(0, 6))
            await self._send(draw.choice([relay, other]), request, now())

    async def _request(self, draw, lifetime):
        return await draw.choice(self.provers).prove(
            blob=draw.random() < 0.1, nonce=draw.getrandbits(52), fee=draw.randrange(100),
            payload=draw.randbytes(draw.randrange(406)).hex(), expiry_ms=int(now() + 1000 * lifetime))

    async def _send(self, relay, request, meant, flaw=""):
        reader = Reader(request)
        item = Item.read(reader)
        ack, BODIES[item.id.hex()] = level_of(item.id), item.body
        reply = await relay.api.call("/v1/items" + "?ack=logged" * (ack == "logged"), request)
        self.record.submissions.append(Submission(
            item.id.hex(), item.expiry, flaw, reader.raw(16).hex(), relay.number, meant, reply.sent, reply.answered,
            reply.status, reply.json(), reply.headers.get("retry-after", ""),
            float(reply.headers.get("server-timing", "=-1").partition("=")[2]), ack))
        return reply.status
