"""Wall clocks that are wrong, and delays that make right ones look so."""

from .play import play, sleep

HOUR = 3600


def set_clocks(nodes, error_s):
    for node in nodes:
        node.set_clock(error_s)


async def wake(n, nodes, error_s):
    """Kills some nodes, and starts them again with a wrong clock."""
    await n.kill(nodes)
    set_clocks(nodes, error_s)
    await sleep(1)
    n.start(nodes)


@play(clocks=True, lifetime=(15, 30))
async def one_clock_wrong(n):
    """One relay and one builder at a time have a clock that jumps, or is wrong as they start, by an hour or by seconds."""
    await n.at(5)
    for turn, error_s in enumerate((HOUR, -HOUR, 20, -5)):
        nodes = [n.relays[turn], n.builders[turn]]
        set_clocks(nodes, error_s)
        await sleep(4)
        await wake(n, nodes, error_s)
        await sleep(11)
        set_clocks(nodes, 0)
    await sleep(10)


@play(clocks=True, relays=8, lifetime=(30, 40), habits="plain", asking=0.5)
async def two_relays_wake_ahead(n):
    """A machine with two relays is cut off, crashes, and comes back with its clock an hour ahead. Its network is back 6 s later."""
    machine = n.relays[:2]
    await n.at(8)
    n.cut(machine)
    await sleep(2)
    await wake(n, machine, HOUR)
    await sleep(6)
    n.heal()
    await sleep(15)
    set_clocks(machine, 0)
    await sleep(10)


@play(clocks=True, relays=4, lifetime=(30, 35), habits="plain", asking=0.5, cores=1, loads=[(2, 0.001, 0), (4, 10, 50)])
async def a_quiet_relay_wakes_ahead(n):
    """A relay accepts a few items behind a cut, and restarts with its clock an hour ahead just before that heals. Nobody sends any more."""
    await n.at(1.9)
    n.cut(n.relays[:1])
    await n.at(11)
    await wake(n, n.relays[:1], HOUR)
    await sleep(2)
    n.heal()
    await n.at(40)


@play(clocks=True, relays=4, rate=10, lifetime=(30, 35), habits="plain", asking=0.5, cores=1)
async def a_lone_relay_wakes_ahead_and_restarts(n):
    """A relay that has told stories is cut off, runs for a while with its clock two hours ahead, and restarts with a right one."""
    relay = n.relays[:1]
    await n.at(12)
    n.cut(relay)
    await wake(n, relay, 2 * HOUR)
    await sleep(6)
    await wake(n, relay, 0)
    n.heal()
    await n.at(32)


@play(clocks=True, rate=10, lifetime=(50, 60), habits="plain", asking=0.5, cores=1, settle=False)
async def all_wake_ahead(n):
    """Every node restarts with its clock an hour ahead. The clocks are mended 8 s later, and later still every node restarts again."""
    await n.at(6)
    await wake(n, n.nodes, HOUR)
    await n.at(15)
    set_clocks(n.nodes, 0)
    await n.at(30)
    await n.bounce(n.nodes, 1)
    await n.at(65)


@play(round_trip=(2, 40), lifetime=(8, 10), habits="plain", asking=0.5, cores=1)
async def restart_in_a_delay(n):
    """Three builders of four restart while all that they send takes 700 ms longer. No clock is wrong."""
    await n.at(4)
    delay = n.spawn(n.slow_down(n.builders[:3], 700, 10))
    await sleep(1)
    await n.bounce(n.builders[:3], 1)
    await delay
    await n.at(45)
