"""A client that asks every honest node for fates: of items that any relay took or refused, of some that nobody sent, and with some wrong expiries."""

import asyncio
import json
import random
from typing import Any

from record import Fates, Record, now

from scenarios import SEED

PAUSE_S = 1.0
SENT, UNSENT = 40, 4  # in each call


async def ask_for_ever(record: Record, node: Any) -> None:
    draw = random.Random(f"{SEED} {node.number}")
    while True:
        await asyncio.sleep(draw.uniform(0, 2 * PAUSE_S))
        if sent := [s for s in record.submissions[-draw.choice([200, 2000, 20000]):] if not s.flaw]:
            questions = [[s.id, s.expiry + draw.choice([0, 0, 0, 0, -70_000, 70_000])] for s in draw.choices(sent, k=SENT)]
            questions += [[draw.randbytes(32).hex(), int(draw.uniform(record.start, now() + 10_000))] for _ in range(UNSENT)]
            body = json.dumps({"items": [{"id": item, "expiry_ms": expiry} for item, expiry in questions]})
            reply = await node.api.call("/v1/fates", body.encode())
            record.fates.append(Fates(node.number, reply.sent, reply.answered, reply.status, questions, reply.json().get("items", [])))
