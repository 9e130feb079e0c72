"""Senders who chain their items with after=, at any relay, as behind a balancer."""

import random
from collections import Counter, namedtuple
from itertools import pairwise

from acks import SUCCESS, Acknowledged
from record import now
from rig import askers, bundles
from spec.codec import Reader
from spec.commitments import Item

from .faults import churn
from .play import play, sleep, together
from .roster import expect_included

SECONDS, LIFETIME_S = 45, 60


async def send_chain(n, draw):
    """Returns the IDs of the last item of each of its bundles that a relay accepted, in order."""
    chain: list[str] = []
    relay = draw.choice(n.relays)
    while now() < n.record.start + 1000 * SECONDS:
        bodies, proof = await bundles.fold(n, [bundles.draft(draw, LIFETIME_S) for _ in range(2)])
        ids = [Item.read(Reader(body)).id.hex() for body in bodies]
        n.record.offered.update(ids)
        path = "/v1/bundles?items=2&ack=logged" + "".join(f"&after={last}" for last in chain[-1:])
        while ids[-1] not in chain and now() < n.record.start + 1000 * SECONDS:
            if (await relay.api.call(path, b"".join(bodies) + proof)).status == 202:
                chain.append(ids[-1])
            if ids[-1] not in chain or draw.random() < 0.3:
                relay = draw.choice(n.relays)
            await sleep(0.2)
    return chain


@play(relays=10, genesis=["--shards", "2", "--fan-in", "4"], rate=10, asking=0.3, power=True, cores=2)
async def chained_with_after(n):
    """In two shards, through power cuts, kills, pauses and cuts, six senders chain bundles with after= at relays that they pick at random."""
    _, *chains = await together(churn(n, SECONDS, ["power", "kill", "pause", "cut"]), *(send_chain(n, random.Random(n.play.seed + 100 * i)) for i in range(6)))
    await expect_included(n, [item for chain in chains for item in chain])
    for chain in chains:
        heights = [(item, (await n.builders[0].api.call(f"/v1/items/{item}")).json().get("height")) for item in chain]
        included = [(item, height) for item, height in heights if height]
        assert len(included) > max(5, len(chain) / 2), "so little would be tried"
        for (earlier, first), (later, second) in pairwise(included):
            n.expect(72, first <= second, f"{later[:12]} is in batch {second}, though it was sent after {earlier[:12]}, in batch {first}")


class Chained(namedtuple("Chained", "ids expiry first new node sent answered status said retry_after ack"), Acknowledged):
    """A submission. `first` is the one that it names, and `new` says that no earlier request can have given the relay its items."""


async def send_in_order(n, draw, seconds):
    """Stays with a relay until that refuses, as docs/api.md says. It notes each answer, and verdicts/order.py judges them."""
    first, relay, end = None, draw.choice(n.relays), n.record.start + 1000 * seconds
    while now() < end:
        line = bundles.draft(draw, draw.choice([5, 10, 25, 25]))
        bodies, proof = await bundles.fold(n, [line, line | {"nonce": line["nonce"] + 1}])
        ids, holders = [Item.read(Reader(body)).id.hex() for body in bodies], set()
        while now() < min(end, line["expiry_ms"] - 3000):
            ack = draw.choice([*SUCCESS, "replicated"])
            reply = await relay.api.call(f"/v1/bundles?items=2&ack={ack}" + (f"&after={first.ids[-1]}" if first else ""), b"".join(bodies) + proof)
            row = Chained(ids, line["expiry_ms"], first, relay not in holders, relay.number, reply.sent, reply.answered, reply.status, reply.json(), reply.headers.get("retry-after", ""), ack)
            n.record.chained += [row] * bool(first)
            if row.status not in (422, 429):  # a trace of any other is an invalid item
                holders.add(relay)
                n.record.offered.update(ids)
            if row.taken or row.said.get("code") == "order_broken" or first and now() > first.expiry + 10_000:
                first = row._replace(first=None) if row.taken else None
                break
            relay = draw.choice([relay, relay, draw.choice(n.relays)])
            await sleep(0.3)


@play(relays=5, rate=10, asking=0.15, proofs=5, lifetime=(5, 20), power=True, cores=1.5)
async def in_order_at_both_levels(n):
    """Through power cuts, kills, pauses and cuts, six senders chain bundles at both levels, some of them short-lived, as fast as relays take them."""
    askers.start(n)
    n.record.chained = []
    await together(churn(n, 70, ["power", "kill", "pause", "cut", "one-way"], (2, 6)), *(send_in_order(n, random.Random(n.play.seed + 100 * i), 70) for i in range(6)))
    answers = Counter(row.said.get("code", row.status) for row in n.record.chained)
    assert answers[200] > 10 and answers["out_of_order"] > 10, "so little would be tried"
    n.note(f"answers to after=: {dict(answers)}")
