"""Changes the roster by the procedures of docs/operations.md. Each is a fault, as in faults.py."""

import asyncio
import signal
from contextlib import asynccontextmanager

from record import now

HAND_ON_AFTER_S = 120  # from a relay's start


async def until_able_to_hand_on(relays):
    """A relay that is drained sooner stays idle, and not ready, for the rest of that time."""
    for relay in relays:
        await asyncio.sleep(HAND_ON_AFTER_S + (relay.life.start - now()) / 1000)


@asynccontextmanager
async def join(run, nodes):
    node, = nodes
    node.take_next_key(run.helpdesk)
    node.disk_state, node.good_until = "empty", 0
    run.net.start(nodes)
    await _amend(run, node, ["join", node.next_entry], [[node.key], *_quorum(run)])
    yield


@asynccontextmanager
async def rekey(run, nodes):
    """A relay's own request. It keeps its folder."""
    node, = nodes
    await _hand_on(run, node)
    await _amend(run, node, ["rekey", node.name, node.next_entry], [[node.key, "--dir", node.disk], [node.next_key]])
    yield
    node.take_next_key(run.helpdesk)
    run.net.start(nodes)


@asynccontextmanager
async def leave(run, nodes):
    node, = nodes
    node.gone = True
    await _hand_on(run, node)
    await _amend(run, node, ["leave", node.name], [[node.key, "--dir", node.disk]])
    yield


@asynccontextmanager
async def remove(run, nodes):
    """The builders' request. The relay goes on running."""
    node, = nodes
    await _amend(run, node, ["remove", node.name], _quorum(run))
    yield


@asynccontextmanager
async def replace(run, nodes):
    """Gives a builder's seat to a new key, with an empty disk."""
    node, = nodes
    await _amend(run, node, ["replace", node.name, node.next_entry], [[node.next_key], *_quorum(run)])
    await run.net.stop(nodes)
    await run.net.wipe(nodes)
    yield
    node.take_next_key(run.helpdesk)
    run.net.start(nodes)


async def _hand_on(run, node):
    (node.disk / "HAND-ON").touch()
    node.process.send_signal(signal.SIGUSR1)
    while "handed on" not in (await node.api.call("/v1/status")).json().get("not_ready", ""):
        await asyncio.sleep(0.1)
    await run.net.stop([node])


def _quorum(run):
    return [[run.nodes[builder].key] for builder in run.record.builders[:3]]


async def _amend(run, node, draft, signers):
    request = node.disk.with_suffix(".request")
    request.write_text(await run.ask("roster", *draft))
    for signer in signers:
        await run.ask("roster", "sign", request, "--key", *signer)
    await run.ask("roster", "submit", request, "--timeout", "60s")


KINDS = {"join": join, "rekey": rekey, "leave": leave, "remove": remove, "replace": replace}
