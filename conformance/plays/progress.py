"""The chain's progress, ratings and deadlines."""

import random

from checks.facts import CLOCK_SLACK, LEAST_LIFETIME
from record import now
from spec.turns import turns as drawn_turns

from .play import play, sleep, together
from .roster import expect_included


@play(relays=10, builders=19, rate=10, lifetime=(8, 20), asking=0.1, cores=4, round_trip=(20, 60), interval="1s", settle=False)
async def turns_in_a_row(n):
    """Six builders of nineteen die, whose turns would be in a row if the last rotation came again. Items live 8 to 20 s."""
    turns = {}
    for height in range(4, 23):
        while (reply := await n.builders[0].api.call(f"/v1/batches/{height}/items?limit=1")).status != 200 and now() < n.record.start + 90_000:
            await sleep(0.5)
        turns[height % 19] = reply.json()["builder"]
    height = await n.next("decided")
    dead = [n.builders[turns[(height + 2 + i) % 19]] for i in range(6)]
    n.note(f"after height {height}, {[node.name for node in dead]} die")
    await n.bounce(dead, 75)
    await sleep(10)


@play(relays=10, builders=19, rate=10, lifetime=(8, 20), asking=0.1, cores=4, round_trip=(20, 60), interval="1s", settle=False)
async def drawn_turns_in_a_row(n):
    """The same, but the six are those that the protocol's draw puts first at one height."""
    await n.at(8)
    height = await n.next("decided")
    await n.bounce([n.builders[builder] for builder in drawn_turns(19, height + 2)[:6]], 75)
    await sleep(10)


@play(lifetime=(10, 20), settle=False)
async def wiped_builder_needed(n):
    """One builder of four is down, and another comes back with an empty disk."""
    await n.at(10)
    await n.kill(n.builders[:1])
    await n.at(16)
    await n.bounce(n.builders[1:2], 0.5, n.wipe)
    await n.at(50)
    n.start(n.builders[:1])
    await n.at(72)


@play(lifetime=(10, 20), round_trip=(150, 200), interval="1s", rate=10, asking=0.4, settle=False, cores=1, genesis=["--no-exit-queue"])
async def new_builder_needed(n):
    """A builder's seat goes to a new key when the chain is 100 s old. Another dies 5 s after the new one is ready."""
    await n.at(100)
    await n.replace(n.builders[3])
    await n.ready(n.builders[3:])
    await sleep(5)
    await n.bounce(n.builders[1:2], 55)
    await n.next("batch", 90)
    await sleep(8)


@play(rating=60, habits="plain", asking=0.1, settle=False, cores=2, lifetime=(70, 80), loads=[(85, 54, 0)])
async def halt_near_the_rating(n):
    """Half of the builders sleep for 55 s, at nine tenths of the rating. Every item outlives the halt."""
    await n.at(8)
    await n.nap(n.builders[:2], 55)
    await n.at(95)


def shortest_lives(interval_s, longest_s):
    @play(name=f"shortest-lives-{interval_s}s", interval=f"{interval_s}s", rate=5, lifetime=(20, 30), asking=0.3, cores=1)
    async def _(n):
        """No fault. Items are offered with lives from 3 s up, at every phase of a block. None that has six ticks left is to be rejected, and what is accepted is to be included."""
        draw, offers = random.Random(n.play.seed), []

        async def offer(lifetime_s):
            expiry = now() + 1000 * lifetime_s  # at the earliest
            reply = await draw.choice(n.relays).api.call("/v1/items", await n.make_item(lifetime_s))
            left = expiry - reply.answered
            n.expect(13, reply.status != 422 or left - CLOCK_SLACK < LEAST_LIFETIME, f"422 for an item with {left:.0f} ms to live")
            return [reply.json()["id"]] if reply.status == 200 else []

        await n.at(4)
        while now() < n.record.start + 34_000:
            offers.append(n.spawn(offer(round(draw.uniform(3, longest_s), 2))))
            await sleep(0.2)
        await expect_included(n, sum(await together(*offers), []), 2 * interval_s + 11)


shortest_lives(2, 6)
shortest_lives(8, 14)


def small_rating(rating, relays):
    @play(name=f"rating-{rating}", rating=rating, relays=relays, builders=1 if relays < 5 else 4, habits="plain", asking=0.1, settle=False, cores=1, lifetime=(8, 15),
          loads=[(12, rating / 2, 0), (52, 4 * rating, 0), (66, rating / 2, 0), (96, 2 * rating, 1), (110, rating / 2, 0)])
    async def _(_net):
        """Two long overloads at a small rating."""


small_rating(10, 9)
small_rating(40, 9)


@play(relays=12, rating=100, habits="plain", asking=0.1, settle=False, cores=2, lifetime=(8, 15), loads=[(10, 60, 0), (75, 300, 0), (90, 60, 0)])
async def overload_as_relays_return(n):
    """Three times the rating, while a third and then two thirds of the relays die and return, and some sleep."""
    await n.at(8)
    await n.bounce(n.relays[:4], 14)
    await n.at(34)
    await n.bounce(n.relays[4:], 10)
    await n.at(54)
    await n.nap(n.relays[:6], 8)


@play(rating=100, habits="plain", payload=(405, 406), asking=0.1, settle=False, cores=1.5, lifetime=(8, 15), loads=[(40, 90, 0)])
async def large_items(n):
    """Items of the largest size, at nine tenths of the rating. No fault."""


@play(relays=18, rating=120, habits="plain", prover="rated", asking=0.1, settle=False, cores=4.5, lifetime=(10, 20), loads=[(60, 110, 0.5)])
async def a_third_restart(n):
    """A third of the relays restart at once, three times, near the rating and with the rated prover."""
    for turn, (at, lasts) in enumerate([(14, 0.2), (26, 6), (44, 2)]):
        await n.at(at)
        await n.bounce(n.relays[turn::3], lasts)


@play(relays=4, rate=40, round_trip=(2, 2), habits="plain", interval="0s", asking=0.2, cores=1)
async def delay_as_a_cut_heals(n):
    """Every message takes 400 ms while a cut heals. That is under a tick, so it excuses nothing."""
    for at, side in ((6, n.relays[:2] + n.builders[:1]), (28, n.relays[:1])):
        await n.at(at)
        n.cut(side)
        await sleep(2.6)
        n.delay(400)
        await sleep(2)
        n.heal()
        await sleep(6)
        n.delay(0)
    await n.at(46)


@play(relays=12, rating=100, interval="0s", settings={"pool_items": 7200}, habits="plain", asking=0.1, cores=2.5, lifetime=(85, 90), settle=False,
      loads=[(80, 90, 0), (125, 90, 50)])
async def long_cut_with_a_backlog(n):
    """With no chain, so that the pools are fairly full, the one busy relay is cut off for 30 s. The load is within the rating."""
    await n.at(80)
    await n.part(n.relays[:2], 30)
    await n.at(130)
