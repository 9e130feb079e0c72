"""A client that asks every honest node for fates, by ID and by body: of items that any relay took or refused, of some that nobody sent, and with some wrong expiries."""

import asyncio
import hashlib
import json
import random
from typing import Any

from record import Fates, Record, now

from scenarios import SEED

PAUSE_S = 1.0
SENT, UNSENT = 40, 4  # in each call
EXPIRY = slice(9, 17)  # in an item
BODIES: dict[str, bytes] = {}  # of the items that were sent, by ID. A record has no room for them


async def ask_for_ever(record: Record, node: Any) -> None:
    draw = random.Random(f"{SEED} {node.number}")
    while True:
        await asyncio.sleep(draw.uniform(0, 2 * PAUSE_S))
        if sent := [s for s in record.submissions[-draw.choice([200, 2000, 20000]):] if not s.flaw]:
            await ask(record, node, draw, draw.choices(sent, k=SENT), UNSENT)


async def ask(record: Any, node: Any, draw: random.Random, sent: list[Any], unsent: int) -> Fates:
    """Makes one call, and records it. Each item is asked about by its ID, a third of them with a wrong expiry, and by its body."""
    asked = [(s.id, s.expiry + draw.choice([0, 0, 0, 0, -70_000, 70_000]), b"") for s in sent] + [(s.id, s.expiry, BODIES[s.id]) for s in sent if s.id in BODIES]
    for like in [BODIES[s.id] for s in sent if s.id in BODIES][:1] * unsent:
        expiry = int(draw.uniform(record.start, now() + 10_000))
        body = like[:EXPIRY.start] + expiry.to_bytes(8) + draw.randbytes(32) + like[EXPIRY.stop + 32:]  # of a sender that has no key
        asked += [(hashlib.sha256(body).hexdigest(), expiry, given) for given in (body, b"")]
    request = {"items": [{"body": body.hex()} if body else {"id": item, "expiry_ms": expiry} for item, expiry, body in asked]}
    reply = await node.api.call("/v1/fates", json.dumps(request).encode())
    call = Fates(node.number, reply.sent, reply.answered, reply.status, [[item, expiry] for item, expiry, _ in asked], reply.json().get("items", []),
                 [place for place, (*_, body) in enumerate(asked) if not body])
    record.fates.append(call)
    return call
