"""What the clients and judges of both kinds of scenario share about the two acknowledgements."""

from collections.abc import Iterator

SUCCESS = {"replicated": 200, "logged": 202}
REPAIR_LASTS = 10_000
MOST_UNCONFIRMED, MOST_UNCONFIRMED_OUTSIDE_REPAIR = 0.01, 0.001
STREAM_LAG = 500  # the checker may read a builder's event this long after the voucher has reached a relay


class Acknowledged:
    """What a submission's answer means. A record's row has these four, and inherits the rest."""

    ack: str
    status: int
    said: dict
    answered: float

    @property
    def succeeded(self) -> bool:
        return self.status == SUCCESS[self.ack]

    @property
    def replicated(self) -> bool:
        return self.status == SUCCESS["replicated"]

    @property
    def unconfirmed(self) -> bool:
        return self.said.get("code") == "unconfirmed"

    @property
    def taken(self) -> bool:
        """Whether the relay has logged the item. While it keeps its disk, it owes an unconfirmed item all that it owes any other."""
        return self.status in SUCCESS.values() or self.unconfirmed


def level_of(item: bytes) -> str:
    """Half of the items ask for each. Their IDs choose, so that no seed's traffic changes."""
    return "logged" if item[0] & 1 else "replicated"


def replicas_needed(builders: int) -> int:
    return builders // 3 + 1


def excess(requests: list, most: float) -> Iterator:
    """The requests that ended unconfirmed, if they are over a share of some requests."""
    unconfirmed = [s for s in requests if s.unconfirmed]
    if len(unconfirmed) > most * len(requests):
        yield from unconfirmed


def outside_repair(requests: list, causes: list[float]) -> list:
    return [s for s in requests if not any(cause <= s.answered and s.sent < cause + REPAIR_LASTS for cause in causes)]


def is_a_copy(s: Acknowledged, sends: list, heard: float) -> bool:
    """Whether a batch may have its item from another submission: one that was not turned down, and was sent before both this answer and word of the batch."""
    return any(other is not s and other.sent < min(s.answered, heard) and not 400 <= other.status < 500 for other in sends)
