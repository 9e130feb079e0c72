"""What a relay accepts after its removal, before it has heard of that."""

import random
from typing import Any

from acks import SUCCESS
from record import now
from rig import bundles

from .answers import with_a_ledger
from .play import play, sleep
from .roster import ask, draft, expect_included, keys, offer


async def remove_in_a_cut(n: Any, how: str = "remove") -> Any:
    """Returns the removed relay, which is still cut off with one peer."""
    removed = n.hostile[0]
    await n.at(4)
    n.cut([removed, n.relays[-1]])
    await ask(n, "roster", "submit", await draft(n, [how, removed.name], *keys(n.builders)), "--timeout", "60s")
    await sleep(7)  # until its term is over
    return removed


@play(hostile=[5], rate=1, rating=100, lifetime=(10, 20), asking=0.3, cores=1)
async def removed_with_a_backlog(n: Any) -> None:
    """A removed relay accepts most of the rating for 20 s, with lives of 60 s. Then its cut heals."""
    removed, draw, accepted = await remove_in_a_cut(n), random.Random(n.play.seed), []
    began = now()
    for turn in range(1, 81):
        bodies, proof = await bundles.fold(n, [bundles.draft(draw, 60) for _ in range(18)])
        reply = await removed.api.call(f"/v1/bundles?items={len(bodies)}&ack=logged", b"".join(bodies) + proof)
        if reply.status == SUCCESS["logged"]:
            accepted += [story["id"] for story in reply.json()["items"]]
        await sleep(max(0, began + 250 * turn - now()) / 1000)
    assert len(accepted) > 1000, "so there would be little backlog"
    n.record.offered.update(accepted)
    n.heal()
    await expect_included(n, accepted, 35)


async def with_ledgers(n: Any) -> None:
    await with_a_ledger(n)
    for relay in n.relays:
        relay.flags = n.relays[0].flags


@play(hostile=[5], rate=1, lifetime=(10, 20), asking=0.3, cores=1, prepare=with_ledgers)
async def removed_and_declined(n: Any) -> None:
    """The other relays' applications decline half of what a removed relay has logged."""
    accepted = await offer(n, (await remove_in_a_cut(n)).api, 4, "logged")
    n.paid.update(accepted[::2])
    n.heal()
    await expect_included(n, accepted[::2])
    await expect_included(n, accepted[1::2], 0)


@play(hostile=[5], rate=1, lifetime=(10, 20), asking=0.3, cores=1, prepare=with_ledgers)
async def retired_and_declined(n: Any) -> None:
    """The other relays' applications decline what a retired relay has logged."""
    accepted = await offer(n, (await remove_in_a_cut(n, "retire")).api, 2, "logged")
    assert accepted, "so nothing would be tried"
    n.paid.update(accepted)
    n.heal()
    await expect_included(n, accepted)


@play(hostile=[5], rate=1, lifetime=(10, 20), asking=0.3, cores=1, prepare=with_ledgers)
async def retired_and_revoked(n: Any) -> None:
    """A retired key turns out to be stolen. Once it is revoked, it gets nothing in that the applications decline."""
    thief = await remove_in_a_cut(n, "retire")
    await ask(n, "roster", "submit", await draft(n, ["revoke", thief.name], *keys(n.builders)), "--timeout", "60s")
    await sleep(4)  # beyond the next block, and the ticks in which builders hear of that
    n.paid.update(await offer(n, thief.api, 2, "logged"))
    assert n.paid, "so nothing would be tried"
    n.heal()
    await sleep(15)
    for item in n.paid:
        state = (await n.builders[0].api.call(f"/v1/items/{item}")).json().get("state")
        n.expect(46, state not in ("covered", "included"), f"an item of a revoked key is {state}")
