"""Sections 13 and 14: the head of a finalized batch."""

import struct
from typing import NamedTuple

from .blake3 import blake3
from .codec import Reader, require

FIXED = struct.Struct(">QqqIIqQqQq32s32s32s32s32s")
EXTENDED = 1 << 31  # added to the builder once the roster has changed, and to the items if the batch has an order
LEAPT = 1 << 30  # added to the items if the head has a leap, which begins with the batch's date
NO_GRANTS = b"\xff"  # of an amendment that changes no seat
OLD_KEY = 2**20  # added to a change's node if it retires a key, and twice if it revokes
REVOKED = 2  # such a change leaves its seat as it is
ANNOUNCED = 2  # a flag of a grant: its seat only joins the exit queue
RAISE = 4  # it changes no seat, and a rating follows
IN_FORCE_AFTER = 12  # ticks, for a relay's entry


class Head(NamedTuple):
    hash: bytes
    parent: bytes
    height: int
    time: int
    items: int
    loss_height: int
    loss_time: int
    bar_time: int
    grants: dict  # node -> its new member key, or zeros if the seat is vacated
    amends: bool = False


def read_head(final_batch, kinds=(b"TWF1",)):
    """Takes the start of a batch's file with its commit."""
    file = Reader(final_batch)
    require(file.raw(4) in kinds, "it is not a final batch")
    file.uint()
    start = file.at
    height, time, _, builder, items, _, loss_height, loss_time, _, bar_time, *_, parent = FIXED.unpack(file.raw(FIXED.size))
    grants, encoded = {}, b""
    if builder & EXTENDED:
        file.uint()
        if (encoded := file.raw(file.uint())) != NO_GRANTS:
            grants = dict(_grants(Reader(encoded)))
        file.raw(32)
    if items & EXTENDED:
        file.raw(32)
    if items & LEAPT:
        time, *_ = (file.int() for _ in range(8))
        file.uint()
        for _ in range(2 * file.uint()):
            file.int()
    return Head(blake3(final_batch[start:file.at]), parent, height, time, items & ~(LEAPT | EXTENDED), loss_height, loss_time, bar_time, grants, bool(encoded))


def _grants(reader):
    while not reader.done():
        (old_key, node), member_key = divmod(reader.uint(), OLD_KEY), reader.raw(32)
        _dial_key = reader.raw(32 if any(member_key) else 0)
        _address, _validator_key, flags = reader.raw(reader.uint()), reader.raw(reader.uint()), reader.uint()
        if flags & RAISE:
            _rating, _tick = reader.uint(), reader.uint()
        elif not flags & ANNOUNCED and old_key != REVOKED:
            yield node, member_key
