"""An acknowledged item's copies on other disks."""

from record import now

from .play import play, sleep


async def acknowledgement(n, relay):
    """Waits until a relay has said that a new item is replicated."""
    seen, give_up = len(n.record.sends), now() + 20_000
    while not any(s.node == relay.number and s.replicated and s.habit == "plain" for s in n.record.sends[seen:]):
        assert now() < give_up, "the relay acknowledged nothing, so nothing would be tried"
        await sleep(0.002)


async def lose_with_the_power(n, relay):
    await n.power_cut(n.nodes)
    await n.wipe([relay])


@play(power=True, lifetime=(30, 40), habits="plain", asking=0.3, cores=1.5)
async def gone_as_it_answers(n):
    """Just as a relay answers `replicated`, every node loses power, and that relay its disk. The last one stays away for longer than its items live."""
    for relay, away in zip(n.relays, (0, 0, 42)):
        await sleep(12)
        await acknowledgement(n, relay)
        await lose_with_the_power(n, relay)
        n.start([node for node in n.nodes if node is not relay])
        await sleep(away)
        n.start([relay])
    await sleep(8)


@play(power=True, lifetime=(30, 40), habits="plain", asking=0.3, cores=1.5)
async def only_its_own_disk_syncs(n):
    """Syncs hang, and later fail, at every node but one relay. Then all lose power, and that relay its disk."""
    for relay, how in zip(n.relays, (b"hang", b"fail")):
        await sleep(12)
        others = [node for node in n.nodes if node is not relay]
        trouble = n.spawn(n.no_syncs(others, how, 10))
        await sleep(1)
        start = now()
        await sleep(8.5)
        await n.kill(n.nodes)
        await trouble
        for s in n.record.sends:
            if s.node == relay.number and s.sent > start and s.status:
                n.expect(9, not s.replicated, "`replicated` for an item that no other node could sync")
                n.expect(23, s.succeeded or s.ack != "logged" or s.flaw, f"{s.status} {s.said.get('code')} for `logged`, which needs no other disk")
        await lose_with_the_power(n, relay)
        n.start(n.nodes)
    await sleep(15)


@play(builders=7, rate=10, lifetime=(40, 60), habits="plain", asking=0.3, cores=1.5)
async def too_few_builders(n):
    """Three relays are cut off with two builders of seven, and then with three. The first time they can give only `logged`, and tell of replicas after the heal."""
    side = n.relays[:3]
    for builders in (2, 3):
        await sleep(10)
        n.cut([*side, *n.builders[:builders]])
        await sleep(5)
        start = now()
        await sleep(6)
        sends = [s for s in n.record.sends if s.node in [relay.number for relay in side] and s.sent > start and s.answered < now()]
        n.heal()
        assert sends, "so nothing would be tried"
        for s in sends:
            n.expect(23, s.succeeded or builders == 2 and s.unconfirmed and s.ack == "replicated", f"{s.status} {s.said.get('code')} for {s.ack} beside {builders} builders")
            n.expect(9, builders == 3 or not s.replicated, "`replicated` beside two builders of seven")
        await sleep(10)
        for s in sends:
            story = (await n.nodes[s.node].api.call(f"/v1/items/{s.id}")).json()
            n.expect(14, story.get("replicated") is True, f"10 s after the heal the story is {story}")


@play(relays=4, genesis=["--shards", "2", "--fan-in", "4"], rate=20, lifetime=(25, 30), habits="plain", asking=0.1, proofs=5, settle=False, cores=0.6)
async def restarted_beside_half_the_builders(n):
    """In two shards, a long-lived item is included, and one relay restarts on its own disk. When repair is over, two builders of four are down for 10 s. The other two are enough for `replicated`."""
    assert (await n.relays[1].api.call("/v1/items?ack=logged", await n.make_item(100))).status == 202
    await n.at(8)
    await n.bounce(n.relays[:1], 1)
    await n.at(25)
    await n.bounce(n.builders[2:], 10)
    for relay in n.relays:
        sends = [s for s in n.record.sends if s.node == relay.number and s.ack == "replicated" and now() - 8000 < s.sent]
        n.note(f"{relay.name} said `unconfirmed` to {sum(s.unconfirmed for s in sends)} of {len(sends)}")
        n.expect(23, all(s.succeeded for s in sends), n.record.notes[-1])
    await sleep(15)
