"""Sections 6 and 7: batches, coverage and Offers. Each function raises Invalid, or returns what it read."""

from collections import defaultdict
from functools import cache
from typing import NamedTuple

from .codec import PROOF_BYTES, Reader, require
from .commitments import Item, row_root, segment_digest


class Segment(NamedTuple):
    tick: int
    origin: int
    digest: bytes
    items: list  # empty in a stub


class Batch(NamedTuple):
    height: int
    builder: int
    time: int
    parts: dict     # (tick, origin) -> digest, in hexadecimal
    entries: list   # the ID of every entry, in hexadecimal
    included: list  # those that the batch includes


@cache
def verify_batch(domain, data):
    reader = Reader(data)
    require(reader.raw(4) == b"TWB1", "it is not a batch")
    require(reader.raw(8) == domain.network, "it is for another network")
    batch = Batch(reader.uint(), reader.uint(), reader.int(), {}, [], [])
    proof = reader.raw(PROOF_BYTES)
    rows, last = defaultdict(dict), ()
    for tick in reader.ticked():
        origin, demand = reader.uint(), reader.uint()
        require((tick, origin) > last, "its parts do not rise")
        last = tick, origin
        ids = [_entry(reader, domain, batch) for _ in range(reader.uint())]
        rows[tick][origin] = segment_digest(tick, origin, demand, ids)
        batch.parts[last] = rows[tick][origin].hex()
        batch.entries.extend(i.hex() for i in ids)
    reader.end()
    require(len(set(batch.included)) == len(batch.included), "it includes an item twice")
    heads = {tick: row_root(tick, row) for tick, row in rows.items()}
    require(proof == domain.aggregate_proof(heads, batch.time), "its proof does not verify")
    return batch


def _entry(reader, domain, batch):
    if not reader.flag():
        return reader.raw(32)
    item = Item.read(reader)
    require(item.network == domain.network, "it includes an item of another network")
    require(item.expiry > batch.time, "it includes an expired item")
    batch.included.append(item.id.hex())
    return item.id


@cache
def verify_coverage(domain, data, item_id):
    reader = Reader(data)
    require(reader.raw(4) == b"TWC1", "it is not coverage")
    cutoff, proof = reader.int(), reader.raw(PROOF_BYTES)
    heads = {}
    for tick in reader.ticked():
        require(reader.uint() == 0, "it has a row of a shard that this network lacks")
        heads[tick] = reader.raw(32)
    stubs, whole = _segments(reader), _segments(reader)
    reader.end()
    require(len(whole) == 1, "it has not exactly one whole segment")
    tick, origin, digest, items = whole[0]
    require(any(item.id == item_id and item.expiry > cutoff for item in items), "it does not cover the item")
    row = {stub.origin: stub.digest for stub in stubs if stub.tick == tick}
    require(row.get(origin) == digest and heads.get(tick) == row_root(tick, row), "its opening is wrong")
    require(proof == domain.aggregate_proof(heads, cutoff), "its proof does not verify")
    return whole[0]


def apply_offer(heads, message):
    """Turns heads into those after the Offer. Returns its cutoff, and its size without the pushed segments."""
    reader = Reader(message)
    reader.raw(1 + 16)
    cutoff = reader.int()
    for tick in reader.ticked():
        heads[tick] = reader.raw(32)
        added, _dropped = reader.bitmap(), reader.bitmap()
        reader.raw(4 * len(added))
        if not any(heads[tick]):
            del heads[tick]
    return cutoff, reader.at


def _segments(reader):
    return [_segment(reader, tick) for tick in reader.ticked()]


def _segment(reader, tick):
    origin, size = reader.uint(), reader.uint()
    if size == 0:
        return Segment(tick, origin, reader.raw(32), [])
    demand, bodies, items = reader.uint(), Reader(reader.raw(size)), []
    while not bodies.done():
        items.append(Item.read(bodies))
    return Segment(tick, origin, segment_digest(tick, origin, demand, [item.id for item in items]), items)
