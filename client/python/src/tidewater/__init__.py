"""A client of Tidewater's HTTP API.

A `Node` is one relay or builder, with no retries. A `Wallet` retries and fails over between relays,
and `subscribe` between builders. A prover turns a `Payment`, or many, into a `Bundle` to send.
`Wallet.pay` does all of it, and pays exactly once.
"""

from .answers import (
    Alive,
    Batch,
    Bodies,
    Endings,
    Event,
    Fate,
    Fees,
    Gap,
    Halt,
    PoolItem,
    Question,
    Story,
)
from .errors import (
    Forgotten,
    Lapsed,
    NameTaken,
    NoAnswer,
    NotAccepted,
    NotPaid,
    Problem,
    ProverError,
    TidewaterError,
    Undecided,
    Unreachable,
    Unvouched,
)
from .items import Body, Bundle, Kind, Payment
from .node import Ack, Filter, Node
from .orders import Order, Outcome
from .prover import CommandProver, Prover, ServiceProver
from .record import Issue, Record
from .stream import subscribe
from .wallet import OutOfOrder, Stopped, Wallet

__all__ = [
    "Ack", "Alive", "Batch", "Bodies", "Body", "Bundle", "CommandProver", "Endings", "Event", "Fate", "Fees", "Filter", "Forgotten", "Gap", "Halt", "Issue",
    "Kind", "Lapsed", "NameTaken", "NoAnswer", "Node", "NotAccepted", "NotPaid", "Order", "OutOfOrder", "Outcome", "Payment", "PoolItem", "Problem", "Prover", "ProverError",
    "Question", "Record", "ServiceProver", "Stopped", "Story", "TidewaterError", "Undecided", "Unreachable", "Unvouched", "Wallet", "subscribe",
]  # fmt: skip
