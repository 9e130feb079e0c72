"""Clients that send bundles, in both kinds of scenario: new ones, repeats, overlaps and bad ones. They judge nothing."""

import asyncio
import json
import random

from acks import SUCCESS
from record import Bundle, now
from spec.codec import PROOF_BYTES, Reader
from spec.commitments import Item

HABITS = {"plain": 40, "duplicate": 10, "replay": 15, "overlap": 15, "forged-first": 5, "flawed": 15}
BAD_LIFETIME_S = {"expired": -1, "too-late": 200}
FLAWS = ["forged", "altered", "borrowed-proof", "truncated", "oversized", *BAD_LIFETIME_S]
ASKING_FIRST = 0.3  # the share that is sent with Expect: 100-continue


def draft(draw, lifetime_s):
    """A line for `tidewater prove`. The same line always gives the same item."""
    return {"seed": draw.choice(["07", "08", "09"]) * 32, "nonce": draw.getrandbits(52), "fee": draw.randrange(100),
                "payload": draw.randbytes(draw.randrange(406)).hex(), "expiry_ms": int(now() + 1000 * lifetime_s)}


async def fold(net, lines):
    """Returns the items' bodies, and their one proof."""
    pipe = asyncio.subprocess.PIPE
    process = await asyncio.create_subprocess_exec(net.binary, "prove", "--bundle", cwd=net.folder, stdin=pipe, stdout=pipe)
    reader = Reader((await process.communicate("".join(json.dumps(line) + "\n" for line in lines).encode()))[0])
    return [Item.read(reader).body for _ in lines], reader.raw(PROOF_BYTES)


def flip(data, at):
    changed = bytearray(data)
    changed[at] ^= 1
    return bytes(changed)


class Bundlers:
    """`note(relay, item, bundle, answer)` records one item of a bundle as if it had been sent alone.

    It is not called for a bundle that is bad or was turned away, so every judge takes a trace of those items for an invalid item.
    """

    def __init__(self, net, record, note, lifetimes, most_items):
        self.net, self.record, self.note, self.lifetimes, self.most_items = net, record, note, lifetimes, most_items

    async def play(self, seed, per_second, going_on):
        draw, clients = random.Random(f"bundles {seed}"), []
        weights = [1 / (rank + 1) for rank in range(len(self.net.relays))]
        while per_second and going_on():
            clients.append(asyncio.create_task(self._client(random.Random(draw.random()), draw.choices(self.net.relays, weights)[0])))
            await asyncio.sleep(draw.expovariate(per_second))
        await asyncio.gather(*clients)

    async def _client(self, draw, relay):
        habit = draw.choices(list(HABITS), HABITS.values())[0]
        other = draw.choice([node for node in self.net.relays if node is not relay])
        lines = self._lines(draw, round(2 * (self.most_items / 2) ** draw.random()))
        if habit == "flawed":
            flaw = draw.choice(FLAWS)
            bodies, proof = await self._spoil(draw, lines, flaw)
            await self._send(draw, relay, bodies, proof, flaw)
            return
        bodies, proof = await fold(self.net, lines)
        if habit == "forged-first":
            await self._send(draw, relay, bodies, flip(proof, PROOF_BYTES // 2), "forged")
        first, *_ = await asyncio.gather(*(self._send(draw, to, bodies, proof) for to in [relay] + [other] * (habit == "duplicate")))
        if not first.status and draw.random() < 0.5:
            await self._send(draw, other, bodies, proof)
        if habit == "overlap":
            lines = draw.sample(lines, len(lines) // 2) + self._lines(draw, len(lines) // 2)
            bodies, proof = await fold(self.net, draw.sample(lines, len(lines)))
        if habit in ("replay", "overlap"):
            await asyncio.sleep(draw.choice([0, draw.uniform(0, 8)]))
            await self._send(draw, draw.choice([relay, relay, other]), bodies, proof)

    def _lines(self, draw, count):
        return [draft(draw, draw.uniform(*self.lifetimes)) for _ in range(count)]

    async def _spoil(self, draw, lines, flaw):
        """Where the flaw is an item's, only one item has it."""
        at = draw.randrange(len(lines))
        if flaw in BAD_LIFETIME_S:
            lines[at] = draft(draw, BAD_LIFETIME_S[flaw])
        bodies, proof = await fold(self.net, lines)
        if flaw == "altered":
            bodies[at] = flip(bodies[at], 104)
        if flaw == "borrowed-proof":  # of all the other items
            _, proof = await fold(self.net, lines[:at] + lines[at + 1:])
        return bodies, {"forged": flip(proof, -1), "truncated": proof[:-1], "oversized": proof + b"\0"}.get(flaw, proof)

    async def _send(self, draw, relay, bodies, proof, flaw=""):
        items, ack, asks_first = [Item.read(Reader(body)) for body in bodies], draw.choice(list(SUCCESS)), draw.random() < ASKING_FIRST
        reply = await relay.api.call(f"/v1/bundles?items={len(items)}" + "&ack=logged" * (ack == "logged"), b"".join(bodies) + proof, asks_first)
        bundle = Bundle([item.id.hex() for item in items], [item.expiry for item in items], flaw, proof[:16].hex(), relay.number, reply.sent, reply.answered,
                        reply.status, reply.json(), reply.headers.get("retry-after", ""), float(reply.headers.get("server-timing", "=-1").partition("=")[2]),
                        ack, asks_first, reply.uploaded)
        self.record.bundles.append(bundle)
        if not flaw and not bundle.turned_away:
            for item, answer in zip(items, bundle.said.get("items", [bundle.said] * len(items))):
                self.note(relay, item, bundle, answer)
        return bundle
