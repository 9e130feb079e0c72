"""Takes the items that a payment has issued to the relays."""

import logging
import math
import time
from collections.abc import Container, Iterator
from dataclasses import dataclass
from typing import Protocol

from .errors import NotAccepted, Problem, ProverError, Undecided
from .failover import rejects
from .items import MIN_LIFE, Body, Bundle, Payment
from .prover import Prover

OF_THE_SIZE = ("oversized", "over_quota", "no_credit", "checker_failing", "declined")  # codes after which a part of a bundle may do better
SPLIT = 10  # how many parts such a bundle is cut into
BUNDLE_PATIENCE = 10.0  # seconds of refusals before that
FIRST_PAUSE, MOST_PAUSE = 2.0, 16.0  # seconds between sends, so that an item has several tries within its life

log = logging.getLogger(__name__)


class Sender(Protocol):
    """A wallet's `submit`."""

    def __call__(self, bundle: Bundle, *, after: str | None, timeout: float) -> object: ...


@dataclass
class Parcel:
    """A bundle, which is proven when it is first sent."""

    bodies: list[Body]
    proven: Bundle | None = None
    rejection: Problem | None = None
    """Why every relay has turned it down, unless one has ever answered otherwise."""

    @property
    def last(self) -> Body:
        """It stands for all, since an earlier call may have sent the first ones in a smaller bundle."""
        return self.bodies[-1]

    @property
    def life_left(self) -> float:
        return min(body.expiry_ms for body in self.bodies) / 1000 - time.time()


class Courier:
    """Sends items in order. Each round of sends takes the next of `senders`, and each of those has so many `relays`."""

    def __init__(self, bodies: list[Body], per_bundle: int, prover: Prover, senders: Iterator[Sender], relays: int) -> None:
        self.parcels = _parcels(bodies, per_bundle)
        self._prover, self._senders, self._relays = prover, senders, relays
        self._sends, self._due = 0, 0.0

    def send_if_due(self, carried: Container[Body], deadline: float) -> None:
        """Sends the parcels that may be missing, up to the first that no relay takes."""
        if time.monotonic() < self._due:
            return
        at, after, submit = 0, None, next(self._senders)
        while at < len(self.parcels) and time.monotonic() < deadline:
            parcel = self.parcels[at]
            if parcel.life_left > 0:
                if parcel.last not in carried and (problems := self._send(submit, parcel, after, deadline - time.monotonic())) is not None:
                    if len(parcel.bodies) == 1 or not any(problem.code in OF_THE_SIZE for problem in problems):
                        break
                    self.parcels[at : at + 1] = _parcels(parcel.bodies, math.ceil(len(parcel.bodies) / SPLIT))
                    continue
                after = parcel.last.id
            at += 1
        self._due, self._sends = time.monotonic() + min(MOST_PAUSE, FIRST_PAUSE * 2 ** min(self._sends, 8)), self._sends + 1

    def _send(self, submit: Sender, parcel: Parcel, after: str | None, timeout: float) -> list[Problem] | None:
        """Returns None if a relay has accepted, and otherwise what the relays said."""
        first, rejected = parcel.proven is None, parcel.rejection is not None
        if parcel.proven is None:
            parcel.proven = self._prover.prove(*map(payment_of, parcel.bodies))
            if list(parcel.proven.bodies) != parcel.bodies:
                raise ProverError("the prover has made other items than those in the record")
        parcel.rejection = None
        try:
            submit(parcel.proven, after=after, timeout=min(timeout, BUNDLE_PATIENCE))
        except (NotAccepted, Undecided) as failure:  # neither shows that no relay has the items
            log.warning("item %s is not accepted yet: %s", parcel.bodies[0].id, failure.__cause__)
            problems = [cause, *cause.others] if isinstance(cause := failure.__cause__, Problem) else []
            # A parcel that was proven late has only met the end of its life.
            if (first and parcel.life_left > MIN_LIFE + FIRST_PAUSE or rejected) and sum(map(rejects, problems)) == self._relays:
                parcel.rejection = problems[0]
            return problems
        return None


def payment_of(body: Body) -> Payment:
    return Payment(target=body.target, amount=body.amount, fee=body.fee, nonce=body.nonce, payload=body.payload, kind=body.kind, expiry_ms=body.expiry_ms)


def _parcels(bodies: list[Body], size: int) -> list[Parcel]:
    return [Parcel(bodies[at : at + size]) for at in range(0, len(bodies), size)]
