"""Kills, pauses, cuts, power cuts and failing disks, singly and at random."""

import random

from record import NEVER, now

from .play import play, sleep, together


@play()
async def calm(n):
    """No fault. It shows that the checks pass a healthy network."""
    await n.at(25)


@play(lifetime=(6, 15), habits="resends", rate=15)
async def resends(n):
    """Items go to several relays, and again after a restart, after inclusion and near their expiry, while relays are killed, paused and cut off."""
    r = n.relays
    await n.at(8)
    await n.bounce([r[0]], 1)
    await n.at(16)
    await n.bounce(r[:3], 12)
    await n.at(34)
    await n.part([r[0]], 14)
    await n.at(52)
    await together(n.nap([r[1]], 12), n.bounce([r[0]], 0.2, n.stop))
    await n.at(68)
    await n.bounce(r, 1)
    await n.at(78)


@play(lifetime=(15, 30), asking=1.5)
async def stale_builders(n):
    """One builder at a time is paused, cut off from all, cut off from the builders alone, and killed, for several blocks."""
    b = n.builders
    await n.at(8)
    await n.nap([b[0]], 12)
    await n.at(28)
    await n.part([b[1]], 12)
    await n.at(48)
    await n.part([b[2]], 12, b)
    await n.at(68)
    await n.bounce([b[3]], 12)
    await n.at(90)


async def churn(n, seconds, kinds, pace=(1, 5)):
    """Overlapping faults, drawn from the scenario's seed."""
    draw, busy, jobs = random.Random(n.play.seed), set(), []

    async def strike(kind, nodes, lasts):
        how = {"kill": n.kill, "stop": n.stop, "wipe": n.wipe, "power": n.power_cut, "rollback": n.rollback}.get(kind)
        if kind == "rollback":
            await n.snapshot(nodes)
            await sleep(draw.uniform(1, 8))
        if how:
            await n.bounce(nodes, lasts, how)
            await n.ready(nodes, draw.choice([0.3, 10]))
        elif kind == "damage":
            await together(*(n.damage(node, draw) for node in nodes))
            n.start(nodes)
            await n.ready(nodes, 10)
        elif kind in ("cut", "one-way"):
            await n.part(nodes, lasts, one_way=kind == "one-way")
        elif kind in ("fail", "hang"):
            await n.no_syncs(nodes, kind.encode(), lasts)
        else:
            await {"pause": n.nap, "full": n.disk_full}[kind](nodes, lasts)
        busy.difference_update(nodes)

    await n.at(5)
    while now() < n.record.start + 1000 * seconds:
        kind, lasts = draw.choice(kinds), draw.choice([0.1, 0.5, 1, 3, 7])
        wanted = draw.choice([draw.sample(n.relays, 1), draw.sample(n.builders, 1), draw.sample(n.builders, 1), draw.sample(n.nodes, 3), draw.sample(n.nodes, 2),
                              draw.choice([n.relays, n.builders, n.nodes])])
        if kind in ("wipe", "rollback", "damage"):
            wanted = wanted[:1]
        if nodes := [node for node in wanted if node not in busy]:
            busy.update(nodes)
            jobs.append(n.spawn(strike(kind, nodes, lasts)))
        await sleep(draw.uniform(*pace))
    await together(*jobs)
    await sleep(12)


@play(proofs=120, power=True, cores=2.5, lifetime=(5, 25))
async def power_and_proofs(n):
    """Power cuts at some nodes and at all, and syncs that hang or fail. Each builder is asked for 120 proofs a second."""
    await n.at(6)
    await together(n.no_syncs([n.relays[0], n.builders[0]], b"hang", 3), n.no_syncs([n.relays[1]], b"fail", 3))
    await n.bounce([n.relays[1]], 1, n.power_cut)
    await n.at(16)
    await n.next("batch")
    await n.bounce(n.nodes, 1, n.power_cut)
    await n.at(30)
    await n.next("decided")
    await n.bounce(n.nodes, 1, n.power_cut)
    await n.at(42)
    await churn(n, 75, ["power"], (3, 7))


async def as_votes_fly(n, how):
    """Strikes every builder a little before a block is due to be decided, again and again, until the chain doesn't come back."""
    draw = random.Random(n.play.seed)
    await n.at(3)
    for _ in range(8):
        if not (await n.next("decided") and await n.next("decided")):
            break
        await sleep(2 - draw.uniform(0.02, 0.14))
        await how(n.builders)
        n.note("struck; the builders' consensus logs have " + str([sum(f.stat().st_size for f in b.disk.glob("chain/consensus/*")) for b in n.builders]) + " bytes")
        n.start(n.builders)
    await n.next("decided", 10)


@play(power=True, rate=10, asking=0.3, settle=False, cores=1)
async def power_as_votes_fly(n):
    """The builders lose power together while they vote. Every disk keeps all that was synced."""
    await as_votes_fly(n, n.power_cut)


@play(rate=10, asking=0.3, settle=False, cores=1)
async def kill_as_votes_fly(n):
    """The same with SIGKILL, which loses nothing that was written."""
    await as_votes_fly(n, n.kill)


@play(rate=10, asking=0.3, settle=False, cores=1)
async def builders_disks_full(n):
    """Every builder's disk is full for 3 s, a few times. Nothing is killed."""
    await n.at(3)
    for lead in (0.4, 1.9, 1.0):
        if not (await n.next("decided", 70) and await n.next("decided", 70)):
            break
        await sleep(lead)
        await n.disk_full(n.builders, 3)
    await n.next("decided", 70)


@play(rate=10, asking=0.3, settle=False, cores=1)
async def one_disk_was_full(n):
    """One builder of four is down for a minute. Early in that time the others' disks are each full for 3 s, one at a time."""
    await n.at(4)
    await n.kill(n.builders[:1])
    for builder in n.builders[1:]:
        if not await n.next("decided", 15):
            break
        await n.disk_full([builder], 3)
    await n.at(64)
    n.start(n.builders[:1])
    await sleep(15)


@play(interval="0s", relays=3, builders=2, rate=5, asking=0.3, cores=1)
async def seals_on_a_full_disk(n):
    """With no chain, a builder's disk is full as its owner asks for a batch. The owner asks again afterwards."""
    builder = n.builders[0]
    await n.at(4)
    full = n.spawn(n.disk_full([builder], 6))
    item = (await n.relays[0].api.call("/v1/items", await n.make_item(60))).json()["id"]
    await sleep(4)
    n.note(f"a seal on the full disk got {(await builder.api.call('/v1/batches', b'{}')).status}")
    await full
    await sleep(4)
    await builder.api.call("/v1/batches", b"{}")
    heights = [batch["height"] for batch in (await builder.api.call("/v1/batches")).json()["batches"]]
    pages = [(await builder.api.call(f"/v1/batches/{height}/items")).body for height in heights]
    n.expect(6, sum(item.encode() in page for page in pages) == 1, f"the batches that have {item[:12]} are not just one of {heights}")


@play(proofs=120, cores=2, lifetime=(4, 25))
async def churn_one_mesh(n):
    """Kills, stops, pauses, cuts and full disks at random. Each builder is asked for 120 proofs a second."""
    await churn(n, 80, ["kill", "kill", "stop", "pause", "cut", "one-way", "full"])


@play(proofs=100, cores=2.5, lifetime=(4, 25), relays=10, genesis=["--shards", "2", "--fan-in", "4"], seed=2)
async def churn_shards(n):
    """The same in two shards."""
    await churn(n, 80, ["kill", "kill", "stop", "pause", "cut", "one-way", "full"])


@play(proofs=60, cores=2, lifetime=(4, 25), seed=3)
async def churn_disks(n):
    """The same, and one node at a time comes back on an old, empty or damaged disk."""
    await churn(n, 80, ["kill", "pause", "cut", "wipe", "rollback", "damage"], (2, 7))


@play(proofs=60, cores=1, lifetime=(4, 25), seed=5, relays=2, builders=1, power=True)
async def churn_tiny(n):
    """Kills, power cuts, pauses, cuts and full disks, with two relays and one builder."""
    await churn(n, 80, ["kill", "power", "stop", "pause", "cut", "one-way", "full"], (2, 6))


@play(proofs=40, cores=1.5, lifetime=(4, 25), seed=6, power=True)
async def churn_syncs(n):
    """Syncs that fail or hang, full disks, and power cuts."""
    await churn(n, 80, ["power", "power", "fail", "hang", "full", "kill"])


@play(proofs=60, lifetime=(4, 15), seed=7)
async def churn_builders_disks(n):
    """Any number of builders go back to old or empty disks, again and again. Every relay stays up."""
    draw = random.Random(n.play.seed)
    await n.at(4)
    await n.snapshot(n.builders)
    while now() < n.record.start + 80_000:
        await n.next(draw.choice(["decided", "noticed", "batch"]), 25)
        await sleep(draw.choice([0, 0, 1]) * draw.uniform(0, 2))
        await together(*(n.bounce([b], draw.choice([0.2, 1, 4]), draw.choice([n.wipe, n.rollback, n.rollback, n.kill])) for b in draw.sample(n.builders, draw.choice([2, 3, 3, 4]))))
        await sleep(draw.uniform(3, 14))
        await n.snapshot(draw.sample(n.builders, 3))
    await n.next("batch", 40)
    await sleep(10)


@play(lifetime=(10, 118), rate=8, asking=0.3, cores=0.8)
async def long_halt(n):
    """Half of the builders sleep for 140 s, which is longer than any item lives."""
    await n.at(8)
    await n.nap(n.builders[:2], 140)
    await sleep(15)


@play(proofs=100, cores=2, lifetime=(4, 25), interval="0s", seed=4)
async def churn_no_chain(n):
    """The same with no chain, so that items stay pending until they expire."""
    await churn(n, 60, ["kill", "kill", "stop", "pause", "cut", "one-way", "wipe", "rollback"])


@play(lifetime=(8, 15), rate=10, asking=0.4, cores=0.8)
async def relay_long_away(n):
    """A relay is killed, and is away for 160 s. Before it is back the builders restart one by one, as for an upgrade. Every disk is kept."""
    await n.at(10)
    await n.next("noticed")
    await sleep(0.5)
    await n.kill(n.relays[:1])
    await sleep(150)
    for builder in n.builders:
        await n.bounce([builder], 0.2, n.stop)
        await n.ready([builder])
        await sleep(4)
    n.start(n.relays[:1])
    await sleep(5)


@play(lifetime=(8, 15), rate=10, asking=0.4, cores=0.8)
async def builder_long_away(n):
    """A builder is cut off for 150 s, and its stream is read all the while."""
    await n.at(10)
    await n.part(n.builders[:1], 150)
    await sleep(40)


@play(tap=True, cores=3, relays=8, prover="rated", asking=0.3, settle=False)
async def proofs_on_links(n):
    """The conformance tap decrypts the links and counts proofs, through kills, pauses and cuts."""
    await n.at(8)
    await n.bounce([n.relays[0], n.builders[0]], 1)
    await n.at(16)
    await n.nap([n.relays[1], n.builders[1]], 3)
    await n.at(24)
    await n.part(n.relays[:4] + n.builders[:1], 3)
    await n.at(33)
    await n.bounce(n.nodes, 1)
    await n.at(45)


async def clocks_behind(n):
    for node in n.nodes:
        node.set_clock(-30)


@play(prepare=clocks_behind, clocks=True, lifetime=(-25, 30), habits="plain", asking=0.3, cores=1, settle=False, loads=[(3, 0.01, 0), (NEVER, 20, 0.5)])
async def all_suspended(n):
    """Every machine wakes from 30 s of sleep: its wall clock steps to the true time, and its monotonic one doesn't. Then each node is restarted in turn."""
    for node in n.nodes:
        node.set_clock(0)
    await n.at(12)
    for node in n.nodes:
        await n.bounce([node], 0.2, n.stop)
        await n.ready([node], 10)
        await sleep(2)
    await sleep(8)
    said = [(await node.api.call("/v1/status")).json() for node in n.nodes]
    n.note(f"ready, clock and error in ms of each node: {[(s.get('ready'), s.get('clock'), round(s.get('time_ms', 0) - now())) for s in said]}")


@play(rate=2, relays=3, asking=0.1, cores=0.6, lifetime=(5, 30))
async def ten_minutes(n):
    """Relays restart now and then for over ten minutes, and are asked for old stories."""
    for minute in range(1, 10):
        await n.at(62 * minute)
        await n.bounce([n.relays[minute % 3]], 1)
    await n.at(585)
