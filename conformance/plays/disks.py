"""Nodes that come back on old or empty disks."""

import random
import shutil
from typing import Any

from record import now
from spec.turns import turns

from .play import play, sleep, together


async def vouch(n: Any, waiting: list[Any]) -> None:
    """Plays the operator of docs/operations.md, once a builder asks for one: most disks are lost, and the first relay has kept its own."""
    give_up, why = now() + 30_000, ""
    while "--renew" not in why and now() < give_up:
        await sleep(0.1)
        if (answer := await waiting[0].api.call("/v1/status")).status == 200:
            why = answer.json().get("chain", {}).get("not_voting", "")
    n.expect(24, "--renew" in why, "builders on empty disks went on by the word of a few nodes that may have been away")
    _, checkpoint, _ = await n.command("checkpoint", "--renew", "--api", f"{n.relays[0].api.host}:{n.relays[0].api.port}")
    for builder in waiting:
        builder.flags = ["--checkpoint", checkpoint.strip()]
    await n.bounce(waiting, 0)


@play(lifetime=(20, 60))
async def all_builders_wiped(n):
    """Every builder is wiped just after a batch is final. Every relay stays up, with its disk."""
    await n.at(12)
    await n.next("batch")
    await n.bounce(n.builders, 1, n.wipe)
    await n.at(70)


@play(lifetime=(20, 40))
async def all_builders_rolled_back(n):
    """Every builder goes back to a copy that is a few blocks old, just after a batch is final."""
    await n.at(8)
    await n.snapshot(n.builders)
    await n.at(16)
    await n.next("batch")
    await n.bounce(n.builders, 1, n.rollback)
    await n.at(65)


@play(lifetime=(10, 20), asking=0.5, cores=1)
async def builders_old_and_empty(n):
    """Two builders go back to old disks and two to empty ones, so that the newest batches are lost and the oldest are not."""
    await n.at(12)
    await n.snapshot(n.builders[:2])
    await n.at(18)
    await n.next("batch")
    await together(n.bounce(n.builders[:2], 1, n.rollback), n.bounce(n.builders[2:], 1, n.wipe))
    await n.at(50)


@play(lifetime=(20, 40), asking=0.5)
async def most_disks_lost(n):
    """Every builder and four relays of six are wiped just after a batch is final. The other two had accepted most of the items."""
    await n.at(12)
    await n.next("batch")
    await n.bounce(n.builders + n.relays[2:], 1, n.wipe)
    await vouch(n, n.builders)
    await n.at(60)


@play(lifetime=(20, 40), asking=0.5)
async def only_tags_are_left(n):
    """Every builder and one relay are wiped just after a batch is final, and the other relays lose their pieces of batches."""
    await n.at(12)
    await n.next("batch")
    await together(n.kill(n.relays[1:]), n.wipe(n.builders + n.relays[:1]))
    for relay in n.relays[1:]:
        shutil.rmtree(relay.disk / "pieces", ignore_errors=True)
    n.start(n.nodes)
    await n.at(60)


@play(lifetime=(20, 40), asking=0.5)
async def every_copy_of_a_batch_is_lost(n):
    """Every builder is wiped just after a batch is final, and every relay loses its pieces of batches and nothing else."""
    await n.at(12)
    await n.next("batch")
    await together(n.kill(n.relays), n.wipe(n.builders))
    for relay in n.relays:
        shutil.rmtree(relay.disk / "pieces", ignore_errors=True)
    n.start(n.nodes)
    await n.at(60)


@play(lifetime=(20, 40), asking=0.5)
async def a_slow_survivor(n):
    """Three builders of four, and four relays of six, are wiped. The fourth builder has every batch, and all that it sends takes half a second longer."""
    await n.at(24)
    await n.next("batch")
    slow = n.spawn(n.slow_down(n.builders[3:], 500, 25))
    await n.bounce(n.builders[:3] + n.relays[2:], 1, n.wipe)
    await vouch(n, n.builders[:3])
    await slow
    await sleep(20)


@play()
async def builders_forget_a_decision(n):
    """Every builder is rolled back to just before a batch, at the first word of it: a `decided` event, or a relay's status."""
    for word in ("decided", "noticed", "decided"):
        await sleep(6)
        await n.next("batch")
        await n.next("decided")
        await sleep(0.7)
        await n.snapshot(n.builders)
        await n.next("decided")
        if word != "decided":
            await n.next(word)
        await n.bounce(n.builders, 0.5, n.rollback)
        await n.next("batch", 60)
    await sleep(8)


@play()
async def most_builders_forget(n):
    """Three of four are wiped, and later rolled back, just after a batch is final, while the fourth is paused or down."""
    a, b, c, d = n.builders
    await n.at(10)
    await n.next("batch")
    await together(n.bounce([a, b, c], 1, n.wipe), n.nap([d], 8))
    await n.next("batch", 60)
    await sleep(6)
    await n.snapshot([b, c, d])
    await sleep(6)
    await n.next("batch")
    await together(n.bounce([b, c, d], 1, n.rollback), n.bounce([a], 18))
    await n.next("batch", 60)
    await sleep(12)


async def forget_a_decision(n):
    await n.at(10)
    await n.next("decided")
    await sleep(0.7)
    await n.snapshot(n.builders[:3])
    await n.next("decided")
    await sleep(0.1)
    n.cut(n.builders[3:])
    await n.bounce(n.builders[:3], 0.5, n.rollback)


@play(lifetime=(30, 40))
async def most_builders_forget_a_decision(n):
    """Three of four go back to just before a batch. The fourth keeps it, and is cut off for 25 s as it announces it."""
    await forget_a_decision(n)
    await sleep(25)
    n.heal()
    await sleep(20)


@play(lifetime=(30, 40), asking=0.3, cores=1, settle=False)
async def fourth_builder_back_soon(n):
    """The same, but the cut ends a block after the others have gone on. If the fourth has then ended, it is started again, twice."""
    await forget_a_decision(n)
    await n.next("decided")
    n.heal()
    for _ in range(3):
        await sleep(8)
        if n.builders[3].process.poll() is not None:
            await n.bounce(n.builders[3:], 0.1)
    await sleep(4)


async def lone_witness(n, how):
    witness, others = n.relays[:1], n.relays[1:]
    await n.at(6)
    await n.next("decided")
    await sleep(1.6)
    first = n.cut(others)
    await n.snapshot(n.builders)
    await sleep(16)
    await n.next("batch", 10)
    n.cut(witness)
    await how(n.builders)
    n.heal(first)
    n.start(n.builders)
    await sleep(28)
    n.heal()
    await sleep(15)


@play(lifetime=(40, 50), name="one-witness-rolled-back")
async def _(n):
    """Five relays of six are cut off for a while. Then the builders go back to old disks, and the sixth is cut off instead. No relay loses its disk."""
    await lone_witness(n, n.rollback)


@play(lifetime=(40, 50), name="one-witness-wiped")
async def _(n):
    """The same, but the builders come back with empty disks, and so know that they have forgotten."""
    await lone_witness(n, n.wipe)


@play(lifetime=(40, 50))
async def stale_relay_first(n):
    """No cut. One relay is down for a while. Then all goes down, the builders lose their disks, and that relay is back 25 s before the rest."""
    await n.at(6)
    await n.kill(n.relays[5:])
    await n.at(22)
    await together(n.kill(n.relays), n.wipe(n.builders))
    n.start(n.builders + n.relays[5:])
    await sleep(25)
    n.start(n.relays[:5])
    await sleep(15)


@play(relays=5, rate=6, asking=0.2, lifetime=(40, 50))
async def wiped_witness_first(n):
    """Two relays of five are down for a while. Then all goes down, and the builders and a third relay lose their disks. The other two are back 20 s after the rest."""
    kept, wiped, stale = n.relays[:2], n.relays[2:3], n.relays[3:]
    await n.at(6)
    await n.kill(stale)
    await n.at(16)
    await n.next("batch")
    await together(n.kill(kept), n.wipe(n.builders + wiped))
    n.start(n.builders + wiped + stale)
    await sleep(20)
    n.start(kept)
    await sleep(15)


@play(lifetime=(40, 50))
async def two_builders_rolled_back(n):
    """One builder and five relays are cut off for a while. Then the sixth relay and a second builder go down, as the other two come back on old disks."""
    a, b, c, d = n.builders
    await n.at(6)
    await n.next("decided")
    await sleep(0.7)
    n.cut([d] + n.relays[1:])
    await n.snapshot([a, b])
    await sleep(24)
    await together(n.kill([c, n.relays[0]]), n.rollback([a, b]))
    n.heal()
    n.start([a, b])
    await sleep(28)
    n.start([c, n.relays[0]])
    await sleep(15)


@play(lifetime=(8, 25), habits="resends", rate=15)
async def relays_forget(n):
    """Relays come back on old and empty disks, soon and late, while the chain goes on."""
    r = n.relays
    await n.at(8)
    await n.snapshot(r[:3])
    await n.at(20)
    await together(n.bounce([r[0]], 0.5, n.rollback), n.bounce([r[3]], 0.5, n.wipe), n.bounce([r[1]], 14, n.rollback))
    await n.at(40)
    await n.bounce([r[2]], 0.5, n.rollback)
    await n.at(48)
    n.cut([r[0]])
    await sleep(1.5)
    await n.wipe([r[0]])
    n.heal()
    n.start([r[0]])
    await n.at(58)


@play(lifetime=(8, 20), asking=0.5, cores=1)
async def damaged_files(n):
    """One relay and one builder at a time come back with about half of their files flipped or cut short."""
    draw = random.Random(n.play.seed)
    for turn in range(4):
        await n.at(10 + 12 * turn)
        nodes = [n.relays[turn], n.builders[turn]]
        for node in nodes:
            await n.damage(node, draw)
        n.start(nodes)
    await sleep(12)


async def forget_a_vote(n, forgetful, how):
    """Two builders of four die, so that the next proposer and one other vote for its block, and wait. Some of those then restart, before the dead ones return."""
    order = [n.builders[builder] for builder in turns(4, await n.next("decided") + 1)]
    await n.kill(order[2:])
    await sleep(5)
    await n.bounce(order[:forgetful], 0.2, how)
    await sleep(3)
    n.start(order[2:])
    await n.next("decided", 60)
    await n.next("batch")


@play(tap=True, cores=2, asking=0.3, rate=10, settle=False)
async def votes_on_links(n):
    """The tap reads the votes. Builders come back on their own, old and empty disks in the middle of a vote, of which some node keeps a copy."""
    await n.at(4)
    await n.snapshot(n.builders)
    for forgetful, how in ((1, n.rollback), (1, n.wipe), (2, n.kill)):
        await forget_a_vote(n, forgetful, how)
    for how in (n.rollback, n.wipe):
        await n.next("decided")
        await sleep(1.9)
        await n.bounce(n.builders[3:], 0.2, how)
        await sleep(10)


@play(tap=True, cores=2, asking=0.3, rate=10, settle=False)
async def every_copy_of_a_vote_is_lost(n):
    """The same, but the only two builders that had each other's votes both lose their disks."""
    await n.at(4)
    await n.snapshot(n.builders)
    for how in (n.rollback, n.wipe):
        await forget_a_vote(n, 2, how)


@play(relays=3, builders=1, rate=6, asking=0.2, habits="plain", lifetime=(10, 20), cores=0.6)
async def pieces_missed_and_needed(n):
    """One relay of three is down while the only builder restarts. 20 s after its return, the builder and another relay lose their disks."""
    await n.at(6)
    await n.kill(n.relays[2:])
    await n.at(22)
    await n.bounce(n.builders, 0.2, n.stop)
    await sleep(5)
    n.start(n.relays[2:])
    await sleep(20)
    await n.bounce(n.builders + n.relays[:1], 1, n.wipe)
    await sleep(30)
