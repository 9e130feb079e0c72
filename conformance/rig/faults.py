"""Each fault is a context: it holds from entering until leaving."""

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
from .nodes import API_PORT, PEER_PORT
from .tricks import TRICKS

STARVED_SHARE = {"relay": 0.15, "builder": 0.02}  # of one core
RATION_S = 0.1
RETURN_PATIENCE_S = 10
FLOOD_S = 20
MARKS = {"SEAT", "FORMAT"}  # a node refuses a folder in which these are wrong


@asynccontextmanager
async def kill(_run, nodes, how=signal.SIGKILL):
    await asyncio.gather(*(node.end(how) for node in nodes))
    yield
    for node in nodes:
        node.start()


def stop(run, nodes):
    return kill(run, nodes, signal.SIGTERM)


@asynccontextmanager
async def wipe(_run, nodes):
    await _destroy(nodes)
    yield
    for node in nodes:
        node.start(lost_from=0)


@asynccontextmanager
async def shred(run, nodes):
    """Kills relays, and deletes the pieces of batches that builders have dealt them."""
    async with kill(run, nodes):
        for node in nodes:
            await asyncio.to_thread(shutil.rmtree, node.disk / "pieces")
        yield


@asynccontextmanager
async def rollback(_run, nodes):
    """Restarts the nodes on the backups that were taken when they were last paused."""
    await _destroy(nodes)
    yield
    for node in nodes:
        node.backup.rename(node.disk)
        node.start(lost_from=node.backed_up)


@asynccontextmanager
async def pause(_run, nodes):
    for node in nodes:
        node.backed_up = now()
        node.process.send_signal(signal.SIGSTOP)
    await asyncio.sleep(1)  # for system calls under way to end
    for node in nodes:
        await asyncio.to_thread(shutil.rmtree, node.backup, ignore_errors=True)
        await asyncio.to_thread(shutil.copytree, node.disk, node.backup)
    yield
    for node in nodes:
        node.process.send_signal(signal.SIGCONT)


@asynccontextmanager
async def cut(run, nodes):
    run.tap.cut([node.number for node in nodes], [other.number for other in run.nodes if other not in nodes])
    yield
    run.tap.cut([], [])


@asynccontextmanager
async def sever(run, nodes):
    """Parts the nodes from every relay, and leaves them the builders."""
    run.tap.cut([node.number for node in nodes], [other.number for other in run.nodes if other.role == "relay"])
    yield
    run.tap.cut([], [])


@asynccontextmanager
async def disk_full(_run, nodes):
    """Makes every write to a file fail, by a file size limit of 0."""
    processes = [node.process for node in nodes]
    _limit_files(processes, 0)
    yield
    _limit_files(processes, resource.RLIM_INFINITY)


def _limit_files(processes, size):
    for process in processes:
        if process.poll() is None:
            resource.prlimit(process.pid, resource.RLIMIT_FSIZE, (size, resource.RLIM_INFINITY))


@asynccontextmanager
async def power_cut(_run, nodes):
    await asyncio.gather(*(node.end() for node in nodes))
    await asyncio.gather(*(node.order_disk(b"cut") for node in nodes))
    yield
    for node in nodes:
        node.start()


@asynccontextmanager
async def no_syncs(order, run, nodes):
    await asyncio.gather(*(node.order_disk(order) for node in nodes))
    start = now()
    yield
    run.record.outages += [Outage(node.number, start, now()) for node in nodes]
    await asyncio.gather(*(node.order_disk(b"work") for node in nodes))


@asynccontextmanager
async def damage(harm, _run, nodes):
    """Kills the nodes, and harms some of their files: every one of the first node's, every second of the next's, and so on."""
    await asyncio.gather(*(node.end() for node in nodes))
    for rank, node in enumerate(nodes):
        files = [path for path in sorted(node.disk.rglob("*")) if path.is_file() and path.stat().st_size and path.name not in MARKS]
        await asyncio.to_thread(list, map(harm, files[rank::rank + 1]))
    yield
    for node in nodes:
        node.start(lost_from=0)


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
        _pin(node, [cores[node.number % len(cores)]])
    rations = [asyncio.create_task(_ration(node)) for node in nodes]
    yield
    for node, ration in zip(nodes, rations):
        ration.cancel()
        node.process.send_signal(signal.SIGCONT)
        _pin(node, cores)
    give_up = now() + 1000 * RETURN_PATIENCE_S
    for node in nodes:
        while (await node.api.call("/readyz")).status != 200 and now() < give_up:
            await asyncio.sleep(RATION_S)


def _pin(node, cores):
    for thread in os.listdir(f"/proc/{node.process.pid}/task"):
        os.sched_setaffinity(int(thread), cores)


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
        run.tap.turn(node.number, trick)
    yield


async def _destroy(nodes):
    await asyncio.gather(*(node.end() for node in nodes))
    for node in nodes:
        await asyncio.to_thread(shutil.rmtree, node.disk)


KINDS = {
    "kill": kill, "stop": stop, "wipe": wipe, "shred": shred, "rollback": rollback, "pause": pause, "cut": cut, "sever": sever,
    "disk-full": disk_full, "power-cut": power_cut, "syncs-fail": partial(no_syncs, b"fail"), "syncs-hang": partial(no_syncs, b"hang"),
    "flip": partial(damage, _flip), "truncate": partial(damage, _truncate), "delete": partial(damage, os.unlink),
    "jump-ahead": partial(jump, 60), "jump-back": partial(jump, -60), "wake-ahead": partial(wake, 30), "wake-behind": partial(wake, -30),
    "starve": starve, "flood": flood, **roster.KINDS, **{trick: partial(turn, trick) for trick in TRICKS},
}
