"""Section 6: batches and coverage. Each function raises Invalid, or returns what it read."""

from functools import cache
from typing import NamedTuple

from .codec import Reader, require
from .commitments import Item, heads_of, read_label, segment_digest


class Segment(NamedTuple):
    name: tuple
    digest: bytes
    items: list  # empty in a stub


class Batch(NamedTuple):
    height: int
    builder: int
    time: int
    parts: dict     # (tick, shard, origin) -> digest, in hexadecimal
    entries: list   # the ID of every entry, in hexadecimal
    included: list  # those that the batch includes


@cache
def verify_batch(domain, data):
    reader = Reader(data)
    require(reader.raw(4) == b"TWB1", "it is not a batch")
    require(reader.raw(8) == domain.network, "it is for another network")
    batch = Batch(reader.uint(), reader.uint(), reader.int(), {}, [], [])
    proof = reader.raw(reader.uint())
    digests, last = {}, ()
    for name in reader.names():
        require(name > last, "its parts do not rise")
        last, label = name, read_label(reader)
        ids = [_entry(reader, domain, batch) for _ in range(reader.uint())]
        digests[name] = segment_digest(name, ids, *label)
        batch.parts[name] = digests[name].hex()
        batch.entries.extend(i.hex() for i in ids)
    _order(reader, batch)
    require(len(set(batch.included)) == len(batch.included), "it includes an item twice")
    require(proof == domain.aggregate_proof(heads_of(digests), batch.time), "its proof does not verify")
    return batch


def _order(reader, batch):
    if reader.done():
        return
    rule, top = reader.raw(1)[0], []
    while not reader.done():
        top.append(reader.raw(32).hex())
    require(rule == 1 or rule == 0 and top, "its order has no such rule, or is the default")
    require(len(set(top) & set(batch.included)) == len(top) <= 8192, "its order does not name included items, each once")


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
    cutoff, proof = reader.int(), reader.raw(reader.uint())
    heads = {row: reader.raw(32) for row in reader.rows()}
    stubs, whole = _segments(reader), _segments(reader)
    reader.end()
    require(len(whole) == 1, "it has not exactly one whole segment")
    name, digest, items = whole[0]
    require(any(item.id == item_id and item.expiry > cutoff for item in items), "it does not cover the item")
    row = {stub.name: stub.digest for stub in stubs}
    require(row.get(name) == digest and heads_of(row) == {name[:2]: heads.get(name[:2])}, "its opening is wrong")
    require(proof == domain.aggregate_proof(heads, cutoff), "its proof does not verify")
    return whole[0]


def _segments(reader):
    return [read_segment(reader, name) for name in reader.names()]


def read_segment(reader, name):
    size = reader.uint()
    if size == 0:
        return Segment(name, reader.raw(32), [])
    label, bodies, items = read_label(reader), Reader(reader.raw(size)), []
    while not bodies.done():
        items.append(Item.read(bodies))
    return Segment(name, segment_digest(name, [item.id for item in items], *label), items)
