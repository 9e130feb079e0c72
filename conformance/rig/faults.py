"""Each fault is a context: it holds from entering until leaving."""

import asyncio
import resource
import shutil
import signal
from contextlib import asynccontextmanager

from record import now


@asynccontextmanager
async def kill(_tap, nodes, how=signal.SIGKILL):
    await asyncio.gather(*(node.end(how) for node in nodes))
    yield
    for node in nodes:
        node.start()


def stop(tap, nodes):
    return kill(tap, nodes, signal.SIGTERM)


@asynccontextmanager
async def wipe(_tap, nodes):
    await _destroy(nodes)
    yield
    for node in nodes:
        node.start(lost_from=0)


@asynccontextmanager
async def rollback(_tap, nodes):
    """Restarts the nodes on the backups that were taken when they were last paused."""
    await _destroy(nodes)
    yield
    for node in nodes:
        node.backup.rename(node.disk)
        node.start(lost_from=node.backed_up)


@asynccontextmanager
async def pause(_tap, nodes):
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
async def cut(tap, nodes):
    tap.cut([node.number for node in nodes], [other.number for other in tap.nodes if other not in nodes])
    yield
    tap.cut([], [])


@asynccontextmanager
async def sever(tap, nodes):
    """Parts the nodes from every relay, and leaves them the builders."""
    tap.cut([node.number for node in nodes], [other.number for other in tap.nodes if other.role == "relay"])
    yield
    tap.cut([], [])


@asynccontextmanager
async def disk_full(_tap, nodes):
    """Makes every write to a file fail, by a file size limit of 0."""
    processes = [node.process for node in nodes]
    _limit_files(processes, 0)
    yield
    _limit_files(processes, resource.RLIM_INFINITY)


def _limit_files(processes, size):
    for process in processes:
        if process.poll() is None:
            resource.prlimit(process.pid, resource.RLIMIT_FSIZE, (size, resource.RLIM_INFINITY))


async def _destroy(nodes):
    await asyncio.gather(*(node.end() for node in nodes))
    for node in nodes:
        await asyncio.to_thread(shutil.rmtree, node.disk)


KINDS = {"kill": kill, "stop": stop, "wipe": wipe, "rollback": rollback, "pause": pause, "cut": cut,
         "sever": sever, "disk-full": disk_full}
