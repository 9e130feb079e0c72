"""Items before and after they are signed, in the encoding of docs/protocol.md."""

import hashlib
import re
import struct
import time
from dataclasses import dataclass, field
from enum import IntEnum

HEADER = struct.Struct(">B8sQ32sQQ32sQH")  # kind, network, expiry, sender, nonce, fee, target, amount, the payload's length
MAX_PAYLOAD = 405
MAX_BUNDLE = 1000
MIN_LIFE, MAX_LIFE = 3.0, 120.0  # seconds, that a relay accepts
DEFAULT_LIFETIME = 110.0  # seconds, which leaves room for a clock that is up to 10 s fast.


class Kind(IntEnum):
    TRANSACTION = 1
    BLOB_ROOT = 2


def hash_text(text: str) -> str:
    """Returns an ID or an account as the API writes it. It may have come with 0x, or in capitals."""
    digits = "".join(text.lower().split()).removeprefix("0x")
    if not re.fullmatch("[0-9a-f]{64}", digits):
        raise ValueError(f"want 64 hexadecimal digits, got {len(digits)} characters: {text[:80]!r}")
    return digits


@dataclass(frozen=True, kw_only=True)
class Payment:
    """An item that has yet to be signed. Without `expiry_ms`, it gets the prover's lifetime. Without `nonce`, it gets a random one."""

    target: str = "00" * 32
    amount: int = 0
    fee: int = 0
    nonce: int | None = None
    payload: bytes = b""
    kind: Kind = Kind.TRANSACTION
    expiry_ms: int | None = None

    def __post_init__(self) -> None:
        object.__setattr__(self, "target", hash_text(self.target))
        object.__setattr__(self, "payload", memoryview(self.payload).tobytes())  # a bytearray can't be hashed
        if len(self.payload) > MAX_PAYLOAD:
            raise ValueError(f"a payload of {len(self.payload)} bytes, at most {MAX_PAYLOAD}")
        for name in ("amount", "fee") if self.nonce is None else ("amount", "fee", "nonce"):
            if not isinstance(value := getattr(self, name), int) or not 0 <= value < 2**64:
                raise ValueError(f"{name}: want a whole number from 0 to 2**64 - 1, got {value!r}")


def check_recipient(payment: Payment) -> None:
    """Refuses to pay the zero account, which is what a recipient that is left out comes to."""
    if payment.kind == Kind.TRANSACTION and payment.amount and not int(payment.target, 16):
        raise ValueError("the payment has an amount, and no target to pay it to")


class Body(bytes):
    """An encoded item. Its fields are read in place, so a subscriber pays only for those that it uses."""

    __slots__ = ()

    @property
    def id(self) -> str:
        return hashlib.sha256(self).hexdigest()

    @property
    def kind(self) -> Kind:
        return Kind(self[0])

    @property
    def network(self) -> str:
        return self[1:9].hex()

    @property
    def expiry_ms(self) -> int:
        return int.from_bytes(self[9:17])

    @property
    def sender(self) -> str:
        return self[17:49].hex()

    @property
    def nonce(self) -> int:
        return int.from_bytes(self[49:57])

    @property
    def fee(self) -> int:
        return int.from_bytes(self[57:65])

    @property
    def target(self) -> str:
        return self[65:97].hex()

    @property
    def amount(self) -> int:
        return int.from_bytes(self[97:105])

    @property
    def payload(self) -> bytes:
        return self[HEADER.size :]


def encode(p: Payment, network: str, sender: str) -> Body:
    """The payment must have its nonce and its expiry."""
    fields = p.kind, bytes.fromhex(network), p.expiry_ms, bytes.fromhex(sender), p.nonce, p.fee, bytes.fromhex(p.target), p.amount, len(p.payload)
    return Body(HEADER.pack(*fields) + p.payload)


def cut(data: bytes, at: int, most: int) -> tuple[list[Body], int]:
    """Reads joined items, up to the end of the data or `most` of them. Also returns where they end."""
    bodies: list[Body] = []
    size, header = len(data), HEADER.size
    for _ in range(most):
        if at == size:
            break
        end = at + header
        if end > size or (end := end + (data[end - 2] << 8 | data[end - 1])) > size:
            raise ValueError(f"item {len(bodies) + 1} is truncated")
        bodies.append(Body(data[at:end]))
        at = end
    return bodies, at


@dataclass(frozen=True)
class Bundle:
    """One to 1,000 items under one proof. Sending it again is always safe: no item is included twice."""

    bodies: tuple[Body, ...]
    proof: bytes = field(repr=False)

    @classmethod
    def from_bytes(cls, data: bytes, items: int = 1) -> "Bundle":
        """Reads what `bytes(bundle)` or `tidewater prove` wrote."""
        bodies, end = cut(data, 0, items)
        if not bodies or end == len(data):
            raise ValueError(f"want {items} items and then a proof, got {len(bodies)} items in {len(data)} bytes")
        return cls(tuple(bodies), data[end:])

    def __bytes__(self) -> bytes:
        return b"".join((*self.bodies, self.proof))

    @property
    def ids(self) -> list[str]:
        return [body.id for body in self.bodies]

    @property
    def life_left(self) -> float:
        """Seconds until its first item expires, by this machine's clock."""
        return min(body.expiry_ms for body in self.bodies) / 1000 - time.time()
