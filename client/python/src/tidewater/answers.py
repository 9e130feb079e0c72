"""What nodes say. Each `of` reads a node's JSON, and ignores fields that are newer than this package."""

from dataclasses import dataclass
from typing import Any, Literal, NamedTuple

from .items import Body, Kind

Json = dict[str, Any]


@dataclass(frozen=True, slots=True)
class Halt:
    """A node's word that the chain stands. Items may expire meanwhile."""

    seconds: float
    waits_for: str
    """`builders`, `votes` or `witnesses`; or `contact` if the chain may be going on without this node."""
    detail: str

    @classmethod
    def within(cls, said: Json) -> "Halt | None":
        halt = said.get("halt")
        return cls(halt["for_ms"] / 1000, halt["waits_for"], halt["detail"]) if halt else None

    @property
    def everywhere(self) -> bool:
        """Whether no relay's items get into a batch, so that a copy at another relay would only add load."""
        return self.waits_for in ("builders", "votes")

    def __str__(self) -> str:
        return f"the chain has stood for {self.seconds:.0f} s, and waits for {self.waits_for}: {self.detail}"


@dataclass(frozen=True, slots=True)
class Story:
    """What one node knows of an item."""

    id: str
    state: Literal["accepted", "covered", "lost", "undecided", "included", "expired"]
    final: bool
    replicated: bool
    height: int | None
    halt: Halt | None = None

    @classmethod
    def of(cls, said: Json) -> "Story":
        final = said.get("final", False)
        return cls(said["id"], said["state"], final, said.get("replicated", False), said.get("height"), None if final else Halt.within(said))


class Question(NamedTuple):
    """Asks for an item's fate. Without the true expiry, the answer can't be a true `never`."""

    id: str
    expiry_ms: int | None = None


@dataclass(frozen=True, slots=True)
class Fate:
    """What the network made of an item. `included` and `never` are final, and only after `never` is it safe to sign another."""

    id: str
    state: Literal["pending", "unseen", "included", "never", "pruned", "unknown"]
    final: bool
    height: int | None
    evidence: str | None
    """The path of the evidence of inclusion, for `Node.download` and `tidewater verify`."""

    @classmethod
    def of(cls, said: Json) -> "Fate":
        return cls(said["id"], said["state"], said.get("final", False), said.get("height"), said.get("evidence"))


@dataclass(frozen=True, slots=True)
class Fees:
    """What it takes to get in at one relay just now. Both fees are 0 unless the network is overloaded and the relay has a fee market."""

    market: bool
    min_fee: int
    suggested_fee: int

    @classmethod
    def of(cls, said: Json) -> "Fees":
        return cls(said["market"], int(said["min_fee"]), int(said["suggested_fee"]))


class PoolItem(NamedTuple):
    """A pending item. It has the same fields as a `Body`."""

    id: str
    kind: Kind
    expiry_ms: int
    sender: str
    nonce: int
    fee: int
    target: str
    amount: int
    payload: bytes

    @classmethod
    def of(cls, said: Json) -> "PoolItem":
        return cls(said["id"], Kind(said["kind"]), said["expiry_ms"], said["sender"], int(said["nonce"]),
                   int(said["fee"]), said["target"], int(said["amount"]), bytes.fromhex(said["payload"]))  # fmt: skip


@dataclass(frozen=True, slots=True)
class Bodies:
    """Items that a builder covered at `at_ms`. Every event's `cursor` resumes the stream just after that event."""

    cursor: str
    at_ms: int
    items: list[Body]


@dataclass(frozen=True, slots=True)
class Endings:
    """Items that the batch at `height` includes, or shows to have expired. Both are final. They come only if `Filter.events` names them."""

    cursor: str
    state: Literal["included", "expired"]
    height: int
    items: list[Body]


@dataclass(frozen=True, slots=True)
class Batch:
    """A batch, whose items have left the pool. With a chain it comes twice: when it is decided, and when it is final."""

    cursor: str
    height: int
    time_ms: int
    items: int
    final: bool


@dataclass(frozen=True, slots=True)
class Gap:
    """The stream skips events here. `Node.pool` lists the missed items that are still pending, and the batches have the rest."""

    cursor: str
    reason: Literal["slow", "restart", "batches", "items", "endings"]
    missed: int


@dataclass(frozen=True, slots=True)
class Alive:
    """The stream is open. It comes only if `subscribe` is asked for heartbeats."""

    cursor: str


Event = Bodies | Endings | Batch | Gap | Alive
