"""One signature that pays once within up to 7 days. The `tidewater` binary does the paying, as a command or as a service."""

import json
import os
from base64 import b64decode, b64encode
from collections.abc import Iterable, Sequence
from dataclasses import dataclass, field
from hashlib import sha256
from pathlib import Path
from typing import Literal

from .answers import Fate, Json
from .errors import Forgotten, Lapsed, NotPaid, Undecided, Unvouched
from .items import Body, cut
from .node import Node

FORMAT = 1
ORDER_CONTEXT = b"tidewater/order"
MIN_TERM, MAX_TERM = 100, 7 * 24 * 3600  # seconds


@dataclass(frozen=True)
class Order:
    """A signed payment with a deadline. Keep it secret until then: a wallet pays it once, but a thief could pay it every 100 s."""

    last: Body
    """Its terms, as the item that expires at the deadline."""
    start_ms: int
    key: bytes = field(repr=False)
    signature: bytes = field(repr=False)

    @property
    def message(self) -> bytes:
        """What its sender signs."""
        return self.last + self.start_ms.to_bytes(8)

    @property
    def id(self) -> str:
        return sha256(self.message).hexdigest()

    @classmethod
    def parse(cls, lines: bytes | str) -> list["Order"]:
        """Reads what `tidewater sign` wrote."""
        try:
            return [cls._of(json.loads(line)) for line in lines.splitlines() if line.strip()]
        except (LookupError, TypeError, AttributeError, OverflowError) as error:
            raise ValueError(f"a line is no order: {error!r}") from error

    @classmethod
    def read(cls, path: str | os.PathLike[str]) -> list["Order"]:
        return cls.parse(Path(path).read_bytes())

    @classmethod
    def _of(cls, line: Json) -> "Order":
        (last,), _ = cut(bytes.fromhex(line["item"]), 0, 1)
        order = cls(last, line["start_ms"], b64decode(line["key"]), b64decode(line["signature"]))
        if line["format"] != FORMAT or order.id != line["id"]:
            raise ValueError(f"order {line['id']} is damaged, or its format is not {FORMAT}")
        return order

    def line(self) -> str:
        """Its line in a file of orders, with the newline."""
        witness = {"key": b64encode(self.key).decode(), "signature": b64encode(self.signature).decode()}
        return json.dumps({"format": FORMAT, "id": self.id, "item": self.last.hex(), "start_ms": self.start_ms} | witness) + "\n"


@dataclass(frozen=True)
class Outcome:
    """How a call has left an order. docs/paying.md explains each state."""

    order: str
    state: Literal["paid", "lapsed", "rejected", "invalid", "undecided", "unvouched", "forgotten", "pending"]
    item: str | None = None
    height: int | None = None
    detail: str = ""
    setup: bool = False
    """It is undecided because the payer's settings are wrong, so it is no use to ask that payer again."""

    @classmethod
    def of(cls, said: Json) -> "Outcome":
        return cls(said["order"], said["state"], said.get("item"), said.get("height"), said.get("detail", ""), said.get("setup", False))

    def fate(self) -> Fate:
        """That of the item which paid the order. If none did, or may have, it raises."""
        if self.state == "paid" and self.item:
            return Fate(self.item, "included", True, self.height, f"/v1/batches/{self.height}/items/{self.item}")
        errors = {"lapsed": Lapsed, "rejected": NotPaid, "invalid": ValueError, "unvouched": Unvouched, "forgotten": Forgotten}
        raise errors.get(self.state, Undecided)(f"order {self.order}: {self.detail}")


@dataclass(frozen=True)
class Payer:
    """What a wallet knows, for the program that pays its orders."""

    records: Path
    relays: Sequence[Node]
    builders: Sequence[Node]
    trusted: Sequence[Node]
    ack: str
    unsent_until_ms: int | None
    timeout: float


def outcomes_of(orders: Iterable[Order], told: Iterable[Outcome], otherwise: str) -> list[Outcome]:
    """Puts outcomes in their orders' order. An order that has none may be paid."""
    known = {outcome.order: outcome for outcome in told}
    return [known.get(order.id) or Outcome(order.id, "undecided", detail=otherwise) for order in orders]
