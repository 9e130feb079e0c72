"""The faults of the timetables. Each is a context: it holds from entering until leaving."""

import asyncio
import json
import os
import resource
import shutil
import signal
import sys
from collections import Counter
from contextlib import asynccontextmanager
from functools import partial

from record import Outage, now

from . import roster, strangers
from .network import MARKS, Network, limit_files
from .nodes import API_PORT, PEER_PORT
from .tricks import TRICKS

STARVED_SHARE = {"relay": 0.15, "builder": 0.02}  # of one core
RATION_S = 0.1
RETURN_PATIENCE_S = 10
FLOOD_S = 20


@asynccontextmanager
async def down(how, run, nodes):
    await how(run.net, nodes)
    yield
    run.net.start(nodes)


kill = partial(down, Network.kill)


@asynccontextmanager
async def shred(run, nodes):
    """Kills relays, and deletes the pieces of batches that builders have dealt them."""
    async with kill(run, nodes):
        for node in nodes:
            await asyncio.to_thread(shutil.rmtree, node.disk / "pieces")
        yield


@asynccontextmanager
async def pause(run, nodes):
    """It also takes the backups to which the nodes are later rolled back."""
    run.net.pause(nodes)
    await run.net.back_up(nodes, 1)
    yield
    run.net.resume(nodes)


@asynccontextmanager
async def cut(run, nodes):
    fault = run.net.cut(nodes)
    yield
    run.net.heal(fault)


@asynccontextmanager
async def sever(run, nodes):
    """Parts the nodes from every relay, and leaves them the builders."""
    cuts = [run.net.cut([node], [other for other in run.nodes if other.role == "relay"]) for node in nodes]
    yield
    run.net.heal(*cuts)


@asynccontextmanager
async def disk_full(_run, nodes):
    processes = [node.process for node in nodes]
    limit_files(processes, 0)
    yield
    limit_files(processes, resource.RLIM_INFINITY)


@asynccontextmanager
async def no_syncs(order, run, nodes):
    await run.net.order_disks(nodes, order)
    start = now()
    yield
    run.record.outages += [Outage(node.number, start, now()) for node in nodes]
    await run.net.order_disks(nodes, b"work")


@asynccontextmanager
async def damage(harm, run, nodes):
    """Kills the nodes, and harms some of their files: every one of the first node's, every second of the next's, and so on."""
    async with kill(run, nodes):
        for rank, node in enumerate(nodes):
            files = [path for path in sorted(node.disk.rglob("*")) if path.is_file() and path.stat().st_size and path.name not in MARKS]
            await asyncio.to_thread(list, map(harm, files[rank::rank + 1]))
            node.disk_state, node.good_until = "damaged", 0
        yield


def _flip(path):
    data = bytearray(path.read_bytes())
    data[len(data) // 2] ^= 1
    path.write_bytes(data)


def _truncate(path):
    os.truncate(path, path.stat().st_size // 2)


@asynccontextmanager
async def jump(error_s, _run, nodes):
    for node in nodes:
        node.set_clock(error_s)
    yield
    for node in nodes:
        node.set_clock(0)


@asynccontextmanager
async def wake(error_s, run, nodes):
    """Kills the nodes, and starts them with wrong clocks, which stay wrong."""
    async with kill(run, nodes):
        for node in nodes:
            node.set_clock(error_s)
        yield


@asynccontextmanager
async def starve(_run, nodes):
    """Leaves each node one core, and stops it for most of every 100 ms. It is over when they are ready, or should be."""
    cores = sorted(os.sched_getaffinity(0))
    for node in nodes:
        node.pin([cores[node.number % len(cores)]])
    rations = [asyncio.create_task(_ration(node)) for node in nodes]
    yield
    for node, ration in zip(nodes, rations):
        ration.cancel()
        node.process.send_signal(signal.SIGCONT)
        node.pin(cores)
    give_up = now() + 1000 * RETURN_PATIENCE_S
    for node in nodes:
        while (await node.api.call("/readyz")).status != 200 and now() < give_up:
            await asyncio.sleep(RATION_S)


async def _ration(node):
    while True:
        node.process.send_signal(signal.SIGSTOP)
        await asyncio.sleep(RATION_S * (1 - STARVED_SHARE[node.role]))
        node.process.send_signal(signal.SIGCONT)
        await asyncio.sleep(RATION_S * STARVED_SHARE[node.role])


@asynccontextmanager
async def flood(run, nodes):
    forgery = await run.clients.forgery()

    async def one(node):
        process = await asyncio.create_subprocess_exec(
            sys.executable, "-I", strangers.__file__, node.host, *map(str, (API_PORT, PEER_PORT, FLOOD_S)),
            stdin=asyncio.subprocess.PIPE, stdout=asyncio.subprocess.PIPE)
        return Counter(json.loads((await process.communicate(forgery))[0]))

    floods = asyncio.gather(*map(one, nodes))
    yield
    run.record.floods = dict(sum(await floods, Counter(run.record.floods)))


@asynccontextmanager
async def turn(trick, run, nodes):
    """The trick goes on until the node's next."""
    for node in nodes:
        run.net.tap.turn(node.number, trick)
    yield


KINDS = {
    "kill": kill, "stop": partial(down, Network.stop), "wipe": partial(down, Network.wipe), "rollback": partial(down, Network.rollback),
    "power-cut": partial(down, Network.power_cut), "shred": shred, "pause": pause, "cut": cut, "sever": sever,
    "disk-full": disk_full, "syncs-fail": partial(no_syncs, b"fail"), "syncs-hang": partial(no_syncs, b"hang"),
    "flip": partial(damage, _flip), "truncate": partial(damage, _truncate), "delete": partial(damage, os.unlink),
    "jump-ahead": partial(jump, 60), "jump-back": partial(jump, -60), "wake-ahead": partial(wake, 30), "wake-behind": partial(wake, -30),
    "starve": starve, "flood": flood, **roster.KINDS, **{trick: partial(turn, trick) for trick in TRICKS},
}
