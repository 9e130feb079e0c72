"""The builders' exit queue at its full length, and fates, bodies and order, all through random faults."""

import random
from typing import Any

from record import now
from rig import askers
from rig.nodes import TAP_PORT

from .faults import churn
from .play import play, sleep, together
from .roster import api, draft, keys

QUEUE_MS = 250_000
EVERY_FAULT = ["kill", "power", "pause", "cut", "one-way", "wipe", "rollback"]
LIGHT = {"rate": 8, "asking": 0.15, "proofs": 5, "lifetime": (5, 20), "cores": 1}


async def submit(n: Any, request: Any, nodes: list[Any]) -> float:
    """Submits the same file again until the change is in force, as the guide says. Returns when that was."""
    draw, give_up = random.Random(n.play.seed), now() + QUEUE_MS + 120_000
    while now() < give_up:
        code, _, complaint = await n.command("roster", "submit", request, "--timeout", "300s", *api(draw.choice(nodes)))
        if not code:
            return float(now())
        n.note(f"submit: {complaint.strip().splitlines()[-1]}")
        await sleep(3)
    raise TimeoutError("the change never came into force")


@play(**LIGHT, relays=4, power=True)
async def exit_queue_in_churn(n: Any) -> None:
    """A builder's seat waits in the exit queue through every kind of fault. It then goes to a new key with an empty disk, which the chain soon needs."""
    askers.start(n)
    *others, leaver = n.builders
    n.keygen(leaver, leaver.next_key, leaver.next_entry, TAP_PORT)
    request = await draft(n, ["replace", leaver.name, leaver.next_entry], [leaver.next_key], *keys(others))
    await n.at(5)
    asked = now()
    _, done = await together(churn(n, 250, EVERY_FAULT, (3, 9)), submit(n, request, others))
    n.note(f"the seat changed hands {(done - asked) / 1000:.0f} s after the request")
    n.expect(81, done - asked > QUEUE_MS, f"the seat changed hands after {done - asked:.0f} ms")
    await n.wipe([leaver])
    leaver.take_next_key(api(others[0])[1])
    n.start([leaver])
    while (await leaver.api.call("/syncz")).status != 200 and now() < leaver.life.start + 90_000:
        await sleep(0.2)
    n.note("the new builder passes /syncz, or has had its time")
    await n.kill(others[:1])
    n.expect(81, await n.next("decided") and await n.next("decided"), "the chain goes on with the new key's vote")
    n.start(others[:1])
    await sleep(8)


@play(**LIGHT, relays=4, hostile=[6, 7])
async def cut_off_through_the_exit_queue(n: Any) -> None:
    """A relay is cut off before two builders of four are removed. After the queue it meets only those two, on disks from before they were told."""
    askers.start(n)
    relay, requests = n.relays[-1], []
    await n.at(4)
    await n.snapshot(n.hostile)
    n.cut([relay])
    asked = now()
    for leaver in n.hostile:
        request = await draft(n, ["remove", leaver.name], *keys(n.builders + n.hostile))
        requests.append(n.spawn(submit(n, request.rename(request.with_stem(leaver.name + "-request")), n.builders)))
        await sleep(8)
    done = await together(*requests)
    n.expect(81, min(done) - asked > QUEUE_MS, f"a seat was vacated after {min(done) - asked:.0f} ms")
    await n.rollback(n.hostile)
    n.heal()
    n.cut([relay, *n.hostile])
    n.start(n.hostile)
    await sleep(15)
    vouched = [s for s in n.record.sends if s.node == relay.number and s.sent > max(done) and s.said.get("replicated")]
    n.expect(81, not vouched, f"{len(vouched)} items were called replicated on the word of former builders")
    n.heal()
    await sleep(10)


@play(**LIGHT | {"rate": 20}, relays=5, power=True)
async def fates_in_churn(n: Any) -> None:
    """Every node is asked for fates, and every builder has a subscriber, through every kind of fault."""
    askers.start(n)
    await churn(n, 80, EVERY_FAULT, (2, 6))


@play(**LIGHT | {"rate": 20, "cores": 2}, relays=10, genesis=["--shards", "2", "--fan-in", "4"], power=True, bundles=0.5, bundle_items=20)
async def fates_in_shards(n: Any) -> None:
    """The same in two shards, with bundles."""
    askers.start(n)
    await churn(n, 80, EVERY_FAULT, (2, 6))


@play(**LIGHT, relays=5, interval="1s")
async def wiped_builders_catch_up(n: Any) -> None:
    """When the chain is older than any item, each builder in turn loses its disk, and dies again as it fetches. Once it passes /syncz it must serve every batch."""
    askers.start(n)
    draw = random.Random(n.play.seed)
    await n.at(140)
    for builder in n.builders:
        top = await n.next("batch")
        await n.bounce([builder], 0.5, n.wipe)
        await sleep(draw.uniform(0.5, 6))
        await together(n.bounce([builder], 0.2), n.nap([draw.choice([other for other in n.nodes if other is not builder])], 3))
        while (await builder.api.call("/syncz")).status != 200 and now() < builder.life.start + 90_000:
            await sleep(0.1)
        n.note(f"{builder.name} took {(now() - builder.life.start) / 1000:.1f} s for {top} batches")
        lacks = [height for height in range(1, top + 1) if (await builder.api.call(f"/v1/batches/{height}")).status != 200]
        n.expect(82, not lacks, f"{builder.name} lacks {len(lacks)} batches, from {lacks[:1]}")
    await sleep(5)


@play(**LIGHT, relays=5, interval="500ms", round_trip=(200, 200), settle=False)
async def fates_at_a_builder_that_fills(n: Any) -> None:
    """After four minutes a builder loses its disk. Every node is asked for fates while it fetches the old batches."""
    askers.start(n)
    await n.at(240)
    await n.bounce(n.builders[:1], 0.5, n.wipe)
    await sleep(50)


@play(**LIGHT, relays=3, interval="1s", settle=False)
async def old_stories_at_once(n: Any) -> None:
    """A relay loses its disk, and is later asked at once for an item of each of some 60 batches."""
    relay = n.relays[0]
    await n.at(70)
    items = {a.said["height"]: a.key for a in n.record.asks if a.what == "story" and a.status == 200 and a.said["state"] == "included"}.values()
    await n.bounce([relay], 1, n.wipe)
    await sleep(10)
    untold = []
    for _ in range(10):
        untold.append(sum(reply.status != 200 for reply in await together(*(relay.api.call(f"/v1/items/{item}") for item in items))))
    assert not untold[-1], f"asking again does not help: {untold}"
    n.expect(33, not untold[0], f"of {len(items)} stories, these many were 503 at each try: {untold}")


@play(**LIGHT | {"lifetime": (25, 30)}, relays=4, interval="1s", genesis=["--no-exit-queue"], settle=False)
async def only_a_new_builder_in_reach(n: Any) -> None:
    """A relay is cut off while a builder's seat goes to a new key. Later, for 30 s, it can reach only that builder."""
    relay, builder = n.relays[0], n.builders[-1]
    first = n.cut([relay], [builder])
    n.cut([relay], n.nodes[:-1])
    await n.replace(builder)
    await sleep(10)  # by when the builder has relays enough, and dials no more
    n.heal(first)
    await sleep(30)
    n.heal()
    await sleep(5)
