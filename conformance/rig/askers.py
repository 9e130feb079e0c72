"""More clients for a script: they ask every node for fates and evidence, and subscribe to every builder's bodies. They judge nothing."""

import asyncio
import random
from types import SimpleNamespace as Row
from typing import Any

from record import now

from .fates import ask
from .subscriber import subscribe
from .watchers import head_of

PAUSE_S = 0.7
SENT, UNSENT = 20, 2  # in each call


def start(net: Any) -> None:
    record = net.record
    record.fates, record.evidence, record.frames = [], [], []
    for node in net.relays + net.builders:
        net.spawn(_ask_for_fates(record, node, random.Random(f"{net.play.seed} {node.number}")))
    for builder in net.builders:
        net.spawn(subscribe(record, builder))


async def _ask_for_fates(record: Any, node: Any, draw: random.Random) -> None:
    """A node that has just started is asked five times as often."""
    while True:
        await asyncio.sleep(draw.uniform(0, 2 * PAUSE_S) / (5 if now() < node.life.start + 5000 else 1))
        if not (sent := [s for s in draw.choices(record.sends[-draw.choice([100, 600, 20000]):], k=SENT * bool(record.sends)) if not s.flaw]):
            continue
        told = (await ask(record, node, draw, sent, UNSENT)).told
        if draw.random() < 0.2 and (included := [fate for fate in told if "evidence" in fate]):
            fate = draw.choice(included)
            reply = await node.api.call(fate["evidence"])
            record.evidence.append(Row(node=node.number, sent=reply.sent, item=fate["id"], status=reply.status, head=reply.status == 200 and head_of(reply.body)))
