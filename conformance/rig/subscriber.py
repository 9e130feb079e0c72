"""A subscriber to a builder's bodies. It hangs up now and then, resumes from its cursor, and notes every frame."""

import asyncio
import json
import random
from contextlib import aclosing

from record import Frame, now
from spec.codec import Reader
from spec.commitments import Item

RETRY_S = 0.05
HANG_UPS = 0.02  # of the frames


async def subscribe(record, builder):
    cursor, draw = "oldest", random.Random(builder.number)
    while True:
        async with aclosing(_frames(builder.api.chunks(f"/v1/stream/bodies?cursor={cursor}"))) as frames:
            async for encoded in frames:
                record.frames.append(frame := _read(builder.number, encoded))
                cursor = frame.cursor
                if draw.random() < HANG_UPS:
                    break
        await asyncio.sleep(RETRY_S)


async def _frames(chunks):
    held = b""
    async with aclosing(chunks):
        async for chunk in chunks:
            held += chunk
            while len(held) >= (end := 4 + int.from_bytes(held[:4])):
                yield held[4:end]
                held = held[end:]


def _read(builder, encoded):
    reader = Reader(encoded)
    name, cursor = (reader.raw(reader.raw(1)[0]).decode() for _ in range(2))
    dated, items = int.from_bytes(reader.raw(8)) if name == "bodies" else 0, []
    while name == "bodies" and reader.at < len(encoded):
        items.append(Item.read(reader).id.hex())
    return Frame(builder, now(), name, cursor, dated, items, json.loads(encoded[reader.at :] or "{}"))
