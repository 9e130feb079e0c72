"""Sections 2 to 5: the network's ID, items, roots and stand-in proofs."""

import base64
import hashlib
from typing import NamedTuple

from .aes import keystream
from .blake3 import blake3
from .codec import PROOF_BYTES, i64, require
from .seats import fan_in, shards

ITEM_HEADER, MAX_PAYLOAD = 107, 405


def sha256(data):
    return hashlib.sha256(data).digest()


class Domain(NamedTuple):
    """What a verifier needs of the genesis file."""
    network: bytes
    secret: bytes

    @classmethod
    def of(cls, genesis):
        lines = ["tidewater/genesis", genesis["name"].encode().hex(), genesis["seed"], genesis["prover"],
                 genesis["rated_items_per_s"], genesis["block_interval_ms"], genesis.get("pool_items", 0),
                 genesis["setup_secret"].lower(), len(genesis["relays"]), len(genesis["builders"])]
        if (shards(genesis), fan_in(genesis)) != (1, 8):
            lines.append(f"shards {shards(genesis)} fan_in {fan_in(genesis)}")
        if genesis.get("time_ms"):
            lines.append(f"time_ms {genesis['time_ms']} trusting_period_ms {genesis.get('trusting_period_ms', 0)}")
        if genesis.get("segment_items"):
            lines.append(f"segment_items {genesis['segment_items']}")
        if genesis.get("no_exit_queue"):
            lines.append("no_exit_queue")
        if genesis.get("quiet_mesh"):
            lines.append("quiet_mesh")
        data = "".join(f"{line}\n" for line in lines).encode()
        for node in genesis["relays"] + genesis["builders"]:
            data += bytes.fromhex(node.get("member_key") or "00" * 32)
            data += base64.b64decode(node.get("validator_key", ""))
        return cls(sha256(data)[:8], bytes.fromhex(genesis["setup_secret"]))

    def item_proof(self, item_id):
        return keystream(sha256(self.secret + self.network + b"I" + item_id), PROOF_BYTES)

    def aggregate_proof(self, heads, cutoff):
        return keystream(sha256(self.secret + self.network + b"A" + set_root(heads) + i64(cutoff)), PROOF_BYTES)


class Item(NamedTuple):
    id: bytes
    network: bytes
    expiry: int
    body: bytes

    @classmethod
    def read(cls, reader):
        header = reader.raw(ITEM_HEADER)
        length = int.from_bytes(header[-2:], "big")
        require(header[0] in (1, 2) and length <= MAX_PAYLOAD, "an item is malformed")
        body = header + reader.raw(length)
        return cls(sha256(body), header[1:9], int.from_bytes(header[9:17], "big", signed=True), body)


def read_label(reader):
    """Reads what a whole segment says beside its items. Returns its demand, and its title and its links as they are hashed."""
    count, rest = divmod(reader.uint(), 1 << 38)
    term, demand = divmod(rest, 1 << 16)
    require(count <= 10, "a segment has too many links")
    title = term.to_bytes(4, "big") + reader.raw(16) if term else b""
    return demand, title, bytes([count]) + reader.raw(4 * count) if count else b""


def segment_digest(name, ids, demand, title=b"", links=b""):
    require(ids, "a segment is empty")
    place = _hashed(name[:2]) + name[2].to_bytes(4, "big")
    return sha256((b"L" if links else b"S") + place + demand.to_bytes(2, "big") + links + title + b"".join(ids))


def row_root(row, digests):
    """digests maps each origin to its segment's digest."""
    words = max(digests) // 64 + 1
    origins = sum(1 << origin for origin in digests).to_bytes(8 * words, "little")
    return blake3(b"R" + _hashed(row) + words.to_bytes(2, "big") + origins + b"".join(digests[o] for o in sorted(digests)))


def heads_of(digests):
    """Maps each row to its root, given the digest of each name."""
    rows = {}
    for (tick, shard, origin), digest in digests.items():
        rows.setdefault((tick, shard), {})[origin] = digest
    return {row: row_root(row, cells) for row, cells in rows.items()}


def set_root(heads):
    return blake3(b"T" + b"".join(_hashed(row) + heads[row] for row in sorted(heads)))


def _hashed(row):
    tick, shard = row
    return shard.to_bytes(2, "big") + tick.to_bytes(6, "big")
