"""Checks this package against published vectors, and against those at the end of docs/protocol.md."""

import hmac
import json
import re

from .aes import keystream
from .blake3 import blake3
from .codec import Reader
from .commitments import Domain, Item, set_root, sha256
from .files import verify_batch, verify_coverage
from .messages import Speaker
from .seats import seat

# From the BLAKE3 team's test_vectors.json. The input of length n is the bytes 0, 1, ... 250, 0, 1, ...
BLAKE3 = {
    0: "af1349b9f5f9a1a6a0404dea36dcc9499bcb25c9adc112b7cc9a93cae41f3262",
    1: "2d3adedff11b61f14c886e35afa036736dcd87a74d27b5c1510225d0f592e213",
    1024: "42214739f095a406f3fc83deb889744ac00df831c10daa55189b5d121c855af7",
    1025: "d00278ae47eb27b34faecf67b4fe263f82d5412916c1ffd97c8cb7fb814b8444",
    2048: "e776b6028c7cd22a4d0ba182a8bf62205d2ef576467e838ed6f2529b85fba24a",
    3072: "b98cb0ff3623be03326b373de6b9095218513e64f1ee2edd2525c7ad1e5cffd2",
}
AES_256_OF_ZEROS = "dc95c078a2408989ad48a21492842087"


def mismatches(protocol_page):
    return [name for name, got, want in _comparisons(protocol_page) if got.hex() != want]


def _comparisons(page):
    for length, want in BLAKE3.items():
        yield f"BLAKE3 of {length} bytes", blake3(bytes(i % 251 for i in range(length))), want
    yield "AES-256", keystream(bytes(32), 16), AES_256_OF_ZEROS

    section = page.split("\n## Test vectors\n")[1]
    genesis = json.loads(re.search(r"```json\n(.*?)```", section, re.S)[1])
    plain, sharded = (dict(re.findall(r"^(\S.*?)  +(\S.*)$", block, re.M))
                      for block in re.findall(r"```text\n(.*?)```", section, re.S))
    domain, item = Domain.of(genesis), Item.read(Reader(bytes.fromhex(plain["item 1"])))
    yield "item 1", item.id, plain["its ID"]
    yield "its proof", sha256(domain.item_proof(item.id)), plain["its proof's SHA-256"]
    yield "the empty set", set_root({}), plain["root of the empty set"]
    yield from _voucher(genesis, plain)
    yield from _network("one mesh", genesis, plain)
    genesis |= {"shards": 2, "fan_in": 4}
    yield from _network("shards", genesis, sharded)
    seats = " ".join("{}/{}".format(*seat(genesis | {"shards": 3}, relay)) for relay in range(12))
    yield "seats", seats.encode(), sharded["seats in 3 shards"].encode().hex()


def _voucher(genesis, vectors):
    """That of the first builder for node 0. A node's key is its number in two bytes, and then zeros."""
    builder = len(genesis["relays"])
    seed = sha256(b"tidewater/key/secrets" + builder.to_bytes(2, "big") + bytes(30))
    pair = Domain.of(genesis).network + builder.to_bytes(4, "big") + bytes(4) + bytes.fromhex(genesis["relays"][0]["member_key"])
    secret = hmac.digest(seed, pair + b"\x01", "sha256")  # the first block of HKDF-Expand
    yield "a secret", secret, vectors["secret of node 0"]
    of_a, unchecked = secret + b"V" + bytes.fromhex(vectors["digest of A"]), bytes(17)
    yield "a voucher's tag", sha256(of_a + b"\x03" + (300).to_bytes(8, "big") + (2).to_bytes(8, "big"))[:16], vectors["vouchers"][-32:]
    tag = sha256(of_a + unchecked)
    tick = int(vectors["names of A, B and C"].split("/")[0]).to_bytes(8, "big")
    for name, version in ("answer for an old A", tag[:8]), ("answer for an expired A", bytes(8)):
        yield name, version + sha256(secret + b"V" + sha256(b"W" + tick + version) + unchecked)[:8], vectors[name]


def _network(title, genesis, vectors):
    domain, speaker = Domain.of(genesis), Speaker()
    for kind in vectors.keys() & {"beat", "offer", "pull", "segments", "have", "want", "vouchers"}:
        speaker.says(bytes.fromhex(vectors[kind]))
    proof = domain.aggregate_proof(speaker.heads, speaker.cutoff)
    batch_file, coverage = (bytes.fromhex(vectors[name].replace("...", proof.hex())) for name in ("batch", "coverage"))
    batch = verify_batch(domain, batch_file)
    verify_batch(domain, batch_file + bytes.fromhex(vectors["order"]))
    verify_coverage(domain, coverage, bytes.fromhex(batch.included[-1]))
    computed = {
        "network ID": domain.network,
        "digest of C": bytes.fromhex(batch.parts[max(batch.parts)]),
        "root": set_root(speaker.heads),
        "aggregate's SHA-256": sha256(proof),
    }
    for name, got in computed.items():
        yield f"{title}: {name}", got, vectors[name]
