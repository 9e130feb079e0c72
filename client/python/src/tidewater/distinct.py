"""Equal bytes are one item, which is paid once. So equal payments must get different nonces or expiries, or be refused."""

import os
import secrets
import threading
import time
from collections.abc import Hashable, Iterable, Sequence
from dataclasses import replace

from .items import Payment


class Nonces:
    """Begins at a random number in each process, so that its items are no other's. Then it rises, so that a batch keeps the items in order."""

    def __init__(self) -> None:
        self._lock, self._process, self._last = threading.Lock(), 0, 0

    def fill(self, payments: Sequence[Payment]) -> list[Payment]:
        """Gives a nonce to each payment that has none."""
        with self._lock:
            if self._process != os.getpid():  # a forked child must not count on from its parent
                self._process, self._last = os.getpid(), secrets.randbits(62)  # a database's integers hold 63 bits
            first = self._last + 1
            self._last += len(payments)
        return [replace(payment, nonce=nonce) if payment.nonce is None else payment for nonce, payment in enumerate(payments, first)]


class Dater:
    """Chooses expiries. Threads may share it."""

    def __init__(self) -> None:
        self._lock = threading.Lock()
        self._taken: dict[tuple[int, int], int] = {}  # by a payment's hash and an expiry that it was given, the next one that may be free
        self._swept = 0  # how many the last sweep left

    def date(self, payments: Sequence[Payment], lifetime: float) -> list[Payment]:
        """Each that has no expiry gets `lifetime` from now, or the first millisecond after that which no equal payment has."""
        dated = list(payments)
        with self._lock:
            now = int(1000 * time.time())
            if len(self._taken) > 2 * self._swept:
                self._taken = {given: following for given, following in self._taken.items() if given[1] >= now}
                self._swept = len(self._taken)
            for i, payment in enumerate(payments):
                if not payment.expiry_ms:
                    dated[i] = replace(payment, expiry_ms=self._take(hash(payment), now + int(1000 * lifetime)))
        return dated

    def _take(self, payment: int, wanted: int) -> int:
        free = wanted
        while (payment, free) in self._taken:
            free = self._taken[payment, free]
        self._taken[payment, wanted] = self._taken[payment, free] = free + 1
        return free


def check_distinct(items: Iterable[Hashable]) -> None:
    positions: dict[Hashable, int] = {}
    for position, item in enumerate(items, 1):
        if (first := positions.setdefault(item, position)) != position:
            raise ValueError(f"items {first} and {position} are the same item, which would be paid once; give each its own nonce")
