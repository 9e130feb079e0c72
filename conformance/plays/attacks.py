"""Hostile members, and strangers."""

import asyncio
import json
import sys

from rig import repeat, strangers
from rig.clients import DAMAGE
from rig.nodes import API_PORT, PEER_PORT

from .clocks import wake
from .play import play, sleep, together


@play(tap=True, relays=10, hostile=[9, 13], cores=3, asking=0.5, lifetime=(10, 20))
async def hostile_members(n):
    """A relay of ten and a builder of four play each of the tap's tricks in turn, while honest nodes restart."""
    relay, builder = n.hostile
    for turn, tricks in enumerate(zip(["withhold", "squat", "rivals", "rivals", "offend"], ["censor", "garble", "deny", "censor", "offend"])):
        await n.at(6 + 12 * turn)
        for node, trick in zip((relay, builder), tricks):
            n.tap.turn(node.number, trick)
        await sleep(4)
        await n.bounce([n.relays[turn]], 1)
    await n.at(70)


play(name="hostile-members-in-shards", tap=True, relays=10, hostile=[9, 13], cores=3, asking=0.5, lifetime=(10, 20),
     genesis=["--shards", "2", "--fan-in", "4"])(hostile_members)


@play(tap=True, relays=10, builders=7, hostile=[9, 15, 16], cores=4, asking=0.3, rate=10, lifetime=(15, 25))
async def two_builders_lie(n):
    """Two builders of seven lie about the time and the chain, and pass on no pledge. A relay replays what was included. Honest nodes restart, and two relays die."""
    await n.at(6)
    for node, trick in zip(n.hostile, ("rivals", "deny", "deny")):
        n.tap.turn(node.number, trick)
    for nodes in (n.relays[:3], n.relays[3:6], n.builders[:1], n.relays[6:]):
        await sleep(9)
        await n.bounce(nodes, 1)
    await sleep(6)
    await n.bounce(n.relays[7:], 25)
    await sleep(8)


@play(tap=True, clocks=True, hostile=[9], cores=2.5, asking=0.3, rate=10, lifetime=(15, 25), habits="plain")
async def a_liar_confirms_a_wrong_clock(n):
    """A builder of four says that it is 30 s later than it is. One relay at a time restarts with a clock that says the same, for 8 s."""
    await n.at(5)
    n.tap.turn(n.hostile[0].number, "deny")
    for relay in n.relays:
        await wake(n, [relay], 30)
        await sleep(8)
        relay.set_clock(0)
    await sleep(10)


async def stranger(n, program, *arguments, data):
    """Runs a flood in a process of its own, so that it can't stall the clients, and notes what befell it."""
    pipe = asyncio.subprocess.PIPE
    process = await asyncio.create_subprocess_exec(sys.executable, "-I", program, *map(str, arguments), stdin=pipe, stdout=pipe)
    n.note(f"a stranger at {arguments[0]}: {json.loads((await process.communicate(data))[0])}")


def request(node, path, body=b""):
    method, length = ("POST", f"Content-Type: application/json\r\nContent-Length: {len(body)}\r\n") if body else ("GET", "")
    return f"{method} {path} HTTP/1.1\r\nHost: {node.host}\r\n{length}\r\n".encode() + body


@play(cores=3, asking=0.3, lifetime=(10, 20))
async def floods_as_peers_restart(n):
    """Strangers from many addresses pass every limit of both ports, at a relay and a builder. Their peers restart meanwhile."""
    forgery = DAMAGE["forged"](await n.make_item(60), None)
    await n.at(10)
    flooding = together(*(stranger(n, strangers.__file__, node.host, API_PORT, PEER_PORT, 25, data=forgery) for node in (n.relays[0], n.builders[0])))
    await sleep(8)
    await n.bounce([n.relays[1], n.builders[1]], 1)
    await flooding
    await sleep(8)


@play(cores=3, asking=0.3, lifetime=(10, 20), habits="plain")
async def one_address_floods(n):
    """One address asks a relay that has one core for its metrics without waiting for answers, on 1,900 connections. That is fewer than it allows."""
    relay = n.relays[0]
    relay.confine_to_one_core()
    await n.at(10)
    await stranger(n, repeat.__file__, relay.host, API_PORT, 1900, 15, data=8 * request(relay, "/metrics"))
    await sleep(8)


@play(cores=3, asking=0.3, lifetime=(10, 20))
async def strangers_ask_for_changes(n):
    """A stranger posts requests of 3 MB to change the roster, unsigned, to a builder that has one core, on 32 connections."""
    builder = n.builders[0]
    builder.confine_to_one_core()
    await n.at(8)
    await stranger(n, repeat.__file__, builder.host, API_PORT, 32, 12, data=request(builder, "/v1/roster", b'{"changes":[' + b"0," * 1_500_000 + b"0]}"))
    await sleep(8)


async def with_profiles(n):
    n.builders[0].flags = ["--pprof"]


@play(prepare=with_profiles, cores=1, asking=0.3, lifetime=(5, 10))
async def pages_ask_as_the_owner(n):
    """A web page whose name has been pointed at loopback asks a builder that has no token for a profile and a seal."""
    builder = n.builders[0]
    await n.at(3)
    page = f"Host: pages.example:{API_PORT}\r\nUser-Agent: Mozilla/5.0\r\n"
    for head in (f"GET /debug/pprof/heap HTTP/1.1\r\n{page}", f"POST /v1/batches HTTP/1.1\r\n{page}Origin: http://pages.example:{API_PORT}\r\nContent-Length: 0\r\n"):
        reader, writer = await asyncio.open_connection(builder.host, API_PORT)
        writer.write(head.encode() + b"\r\n")
        status = int((await reader.readline()).split()[1])
        writer.close()
        n.expect(52, 400 <= status < 500, f"{head.split(' HTTP')[0]} from a page: {status}")
