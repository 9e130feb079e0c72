"""Sections 13 and 14: the head of a finalized batch, and the tags in its notice."""

import struct
from functools import cache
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
TAG_BYTES = 8
IN_FORCE_AFTER = 12  # ticks, for a relay's entry


class Head(NamedTuple):
    hash: bytes
    parent: bytes
    root: bytes  # of the set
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
    return _head(file)


def read_tags(notice: bytes) -> tuple[Head, list[bytes]]:
    """Takes a notice as it is on a link, with one shard's part."""
    reader = Reader(notice)
    head, tags = _head(reader), []
    _commit = reader.raw(reader.uint())
    require(reader.uint(), "a notice on a link is whole")
    part = Reader(reader.raw(reader.uint()))
    require(part.done() or part.raw(2) == bytes(2), "a part has no checks")
    while not part.done():
        _tick, origins = part.int(), part.bitmap()
        void = sum(not any(part.raw(4)) for _ in origins)
        _digests, _checks, _repeats = part.raw(16 * void), part.raw(6 * len(origins)), part.raw(6 * part.uint())
        tags += [part.raw(TAG_BYTES) for _ in range(part.uint())]
        if head.bar_time:
            part.bitmap()
    return head, tags


@cache
def tag(root: bytes, item: bytes) -> bytes:
    return blake3(root + item)[:TAG_BYTES]


def _head(file: Reader) -> Head:
    start = file.at
    height, time, _, builder, items, _, loss_height, loss_time, _, bar_time, root, *_, parent = FIXED.unpack(file.raw(FIXED.size))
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
    return Head(blake3(file.data[start:file.at]), parent, root, height, time, items & ~(LEAPT | EXTENDED), loss_height, loss_time, bar_time, grants, bool(encoded))


def _grants(reader):
    while not reader.done():
        (old_key, node), member_key = divmod(reader.uint(), OLD_KEY), reader.raw(32)
        _dial_key = reader.raw(32 if any(member_key) else 0)
        _address, _validator_key, flags = reader.raw(reader.uint()), reader.raw(reader.uint()), reader.uint()
        if flags & RAISE:
            _rating, _tick = reader.uint(), reader.uint()
        elif not flags & ANNOUNCED and old_key != REVOKED:
            yield node, member_key
