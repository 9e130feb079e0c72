"""What nodes say. Each `of` reads a node's JSON, and ignores fields that are newer than this package."""

from dataclasses import dataclass
from typing import Any, Literal, NamedTuple, TypeVar

from .items import Body, Kind

Json = dict[str, Any]
T = TypeVar("T")


def typed(value: object, kind: type[T]) -> T:
    """A node may lie, and a value of another type would fail far from where it was read."""
    if not isinstance(value, kind) or isinstance(value, bool) != (kind is bool) or isinstance(value, int) and not -(2**63) <= value < 2**64:
        raise TypeError(f"want {kind.__name__}, got {type(value).__name__}")
    return value


def optional(value: object, kind: type[T]) -> T | None:
    return None if value is None else typed(value, kind)


def _state(said: Json) -> Any:
    """It may be newer than this package."""
    return typed(said["state"], str)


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
        return cls(typed(halt["for_ms"], int) / 1000, typed(halt["waits_for"], str), typed(halt["detail"], str)) if halt else None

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
        final, replicated = (typed(said.get(name, False), bool) for name in ("final", "replicated"))
        return cls(said["id"], _state(said), final, replicated, optional(said.get("height"), int), None if final else Halt.within(said))


class Question(NamedTuple):
    """Asks for an item's fate. An ID shows neither the expiry nor the network, so only a `Body` can be told `never`."""

    id: str
    expiry_ms: int | None = None


@dataclass(frozen=True, slots=True)
class Fate:
    """What the network made of an item. `included` and `never` are final, and only after a `Wallet`'s `never` is it safe to sign another."""

    id: str
    state: Literal["pending", "unseen", "included", "never", "pruned", "unknown"]
    final: bool
    height: int | None
    evidence: str | None
    """The path of the evidence of inclusion, for `Node.download` and `tidewater verify`."""
    needs_body: bool = False
    """Says of an unseen ID that a node can say no more without the item's `Body`."""
    too_few_nodes: bool = False
    """A wallet's word on an unknown item: some node says `never`, and the wallet has too few to bear that out."""

    @classmethod
    def of(cls, said: Json) -> "Fate":
        if _state(said) not in ("included", "never") and (typed(said.get("final", False), bool) or said["state"] not in ("pending", "unseen", "pruned")):
            return cls(said["id"], "unknown", False, None, None)  # only those two are final, and a wallet checks no other word
        return cls(said["id"], _state(said), typed(said.get("final", False), bool), optional(said.get("height"), int), optional(said.get("evidence"), str), said.get("needs_body") is True)


class Testimony(NamedTuple):
    """Fates from one address, with who it says that it is, and where it led. Either may be empty."""

    fates: list[Fate]
    seat: str
    place: str


@dataclass(frozen=True, slots=True)
class Fees:
    """What it takes to get in at one relay just now. Both fees are 0 unless the network is overloaded and the relay has a fee market."""

    market: bool
    min_fee: int
    suggested_fee: int

    @classmethod
    def of(cls, said: Json) -> "Fees":
        return cls(typed(said["market"], bool), int(said["min_fee"]), int(said["suggested_fee"]))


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
