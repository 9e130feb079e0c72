"""Bundles of up to 1,000 items beside single ones, while nodes fail."""

import random

from acks import SUCCESS
from record import now
from rig import bundles
from rig.network import Network
from rig.nodes import Node
from spec.codec import Reader
from spec.commitments import Item

from .faults import churn
from .play import play, sleep, together
from .roster import ask, draft, expect_included, keys

AMPLE = {"rating": 4000, "rate": 10, "asking": 0.5, "lifetime": (15, 30)}
SHARDS = {"relays": 10, "genesis": ["--shards", "2", "--fan-in", "4"]}


@play(**AMPLE, **SHARDS, bundles=0.7, power=True, cores=2.5)
async def bundles_and_power(n):
    """In two shards: power cuts, kills, pauses, cuts and failing syncs at random, while most items come in bundles."""
    await churn(n, 50, ["power", "power", "kill", "pause", "cut", "fail", "hang"])


@play(**AMPLE, bundles=0.7, cores=2)
async def bundles_and_disks(n):
    """The same load in one mesh, where one node at a time comes back on an old, empty or damaged disk."""
    await churn(n, 50, ["kill", "wipe", "rollback", "damage"], (2, 6))


@play(rate=10, asking=0.3, lifetime=(15, 30), bundles=20, bundle_items=100, cores=2.5)
async def bundles_over_the_rating(n):
    """Bundles bring over twice the rating, so that many are refused, while a relay and a builder restart."""
    await n.at(14)
    await n.bounce([n.relays[1], n.builders[0]], 2)
    await n.at(32)
    n.record.overloads.append((n.record.start, now()))


async def on_thin_lines(n: Network) -> None:
    for builder in n.builders:
        builder.flags = ["--uplink-mbit", "80"]


@play(**AMPLE | {"rating": 6000, "asking": 0.2}, **SHARDS, tap=True, hostile=[7, 8, 9], prepare=on_thin_lines, cores=4)
async def exports_in_stripes(n: Network) -> None:
    """Three gateways take the largest bundles together, so that builders deal their exports in stripes. A builder that bears them restarts."""
    draw, accepted = random.Random(n.play.seed), list[str]()

    async def send(gateway: Node, bodies: list[bytes], proof: bytes) -> None:
        reply = await gateway.api.call(f"/v1/bundles?items={len(bodies)}&ack=logged", b"".join(bodies) + proof)
        if reply.status in (0, 202, 503):
            n.record.offered.update(Item.read(Reader(body)).id.hex() for body in bodies)
        if reply.status == 202:
            accepted.extend(story["id"] for story in reply.json()["items"][::100])

    async def load() -> None:
        for _ in range(8):
            folded = await together(*(bundles.fold(n, [bundles.draft(draw, 60) | {"payload": "00" * 405} for _ in range(1000)]) for _ in n.hostile))
            await together(*(send(gateway, *bundle) for gateway, bundle in zip(n.hostile, folded, strict=True)), sleep(1))

    async def fail() -> None:
        await sleep(6)
        await n.bounce([n.builders[0]], 2)

    n.record.stripes_are_due = True
    await together(load(), fail())
    await expect_included(n, accepted)


async def offer(n, to, seconds, draw):
    """Sends bundles at both levels to a process that no other client uses, and returns the IDs of the items that it accepts."""
    accepted, until = [], now() + 1000 * seconds
    while now() < until:
        for ack, success in SUCCESS.items():
            bodies, proof = await bundles.fold(n, [bundles.draft(draw, 60) for _ in range(draw.randint(2, 60))])
            if (reply := await to.call(f"/v1/bundles?items={len(bodies)}&ack={ack}", b"".join(bodies) + proof)).status == success:
                accepted += [story["id"] for story in reply.json()["items"]]
            if reply.status in (0, success, 503):
                n.record.offered.update(Item.read(Reader(body)).id.hex() for body in bodies)
        await sleep(0.25)
    return accepted


@play(**AMPLE, **SHARDS, hostile=[9], cores=1.5)
async def bundles_at_twins(n):
    """Two processes have one relay's key, and both accept bundles. The builders then remove that key, while the bundles go on."""
    relay, draw = n.hostile[0], random.Random(n.play.seed)

    async def remove():
        await sleep(14)
        await ask(n, "roster", "submit", await draft(n, ["remove", relay.name], *keys(n.builders)), "--timeout", "60s")

    await n.at(4)
    twin = n.start_beside(relay, relay.key, n.folder / "twin", finds_itself=True)
    first, second, _ = await together(offer(n, relay.api, 26, draw), offer(n, twin, 26, draw), remove())
    assert first and second, "so nothing would be tried"
    n.note(f"the first accepted {len(first)} items, and the second {len(second)}")
    await expect_included(n, first + second)


@play(**AMPLE, hostile=[5], cores=1)
async def bundles_at_a_removed_relay(n):
    """Two relays are cut off together. The builders remove one, which is sent bundles before that, behind the cut, and as it heals."""
    removed, draw = n.hostile[0], random.Random(n.play.seed)
    await n.at(4)
    before = await offer(n, removed.api, 3, draw)
    n.cut([removed, n.relays[-1]])
    await ask(n, "roster", "submit", await draft(n, ["remove", removed.name], *keys(n.builders)), "--timeout", "60s")
    behind = await offer(n, removed.api, 8, draw)
    assert behind, "so nothing would be tried"
    n.note(f"it accepted {len(before)} items before the cut, and {len(behind)} behind it")
    n.heal()
    await expect_included(n, before + behind + await offer(n, removed.api, 4, draw))


@play(**AMPLE | {"asking": 0.2}, tap=True, relays=10, hostile=[8, 9, 13], cores=3)
async def twins_beside_rivals(n):
    """A relay runs twice and is then removed, while another proves rivals and a builder censors. Both twins take bundles, and an honest builder restarts."""
    (relay, rival, censor), draw = n.hostile, random.Random(n.play.seed)

    async def fail():
        await sleep(8)
        await n.bounce(n.builders[1:2], 1)
        await sleep(10)
        await ask(n, "roster", "submit", await draft(n, ["remove", relay.name], *keys(n.builders)), "--timeout", "60s")

    await n.at(4)
    n.tap.turn(rival.number, "rivals")
    n.tap.turn(censor.number, "censor")
    twins = relay.api, n.start_beside(relay, relay.key, n.folder / "twin", finds_itself=True)
    _, *accepted = await together(fail(), *(offer(n, twin, 30, draw) for twin in twins))
    assert all(accepted), "so nothing would be tried"
    n.note(f"the twins accepted {list(map(len, accepted))} items")
    await expect_included(n, accepted[0] + accepted[1])
    for twin, items in zip(twins, accepted):
        for item in items[::50]:
            if (story := (await twin.call(f"/v1/items/{item}")).json()).get("final"):
                truth = (await n.builders[0].api.call(f"/v1/items/{item}")).json()
                n.expect(25, story.get("height") == truth.get("height"), f"a twin says {story}, and a builder has it at {truth.get('height')}")
