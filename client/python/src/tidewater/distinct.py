"""Equal bytes are one item, which is paid once. So equal payments must get different expiries, or be refused."""

import threading
import time
from collections.abc import Hashable, Iterable, Sequence
from dataclasses import replace

from .items import Payment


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
