"""Senders who chain their items with after=, at any relay, as behind a balancer."""

import random
from itertools import pairwise

from record import now
from rig import bundles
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
