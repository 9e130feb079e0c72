"""An acknowledged item's copies on other disks."""

from record import now

from .play import play, sleep


async def acknowledgement(n, relay):
    """Waits until a relay has answered success for a new item."""
    seen, give_up = len(n.record.sends), now() + 20_000
    while not any(s.node == relay.number and s.status == 200 and s.habit == "plain" for s in n.record.sends[seen:]):
        assert now() < give_up, "the relay acknowledged nothing, so nothing would be tried"
        await sleep(0.002)


async def lose_with_the_power(n, relay):
    await n.power_cut(n.nodes)
    await n.wipe([relay])


@play(power=True, lifetime=(30, 40), habits="plain", asking=0.3, cores=1.5)
async def gone_as_it_answers(n):
    """Just as a relay answers success, every node loses power, and that relay its disk. The last one stays away for longer than its items live."""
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
                n.expect(9, s.status != 200, "success for an item that no other node could sync")
        await lose_with_the_power(n, relay)
        n.start(n.nodes)
    await sleep(15)
