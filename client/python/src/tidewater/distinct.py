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
        self._taken: dict[Payment, int] = {}  # the last millisecond that each payment's life began in, unless that has passed

    def date(self, payments: Sequence[Payment], lifetime: float) -> list[Payment]:
        """Each that has no expiry gets `lifetime` from now, and a millisecond more for each equal payment that has had that."""
        dated = list(payments)
        with self._lock:
            now = int(1000 * time.time())
            self._taken = {payment: at for payment, at in self._taken.items() if at >= now}
            for i, payment in enumerate(payments):
                if not payment.expiry_ms:
                    self._taken[payment] = self._taken.get(payment, now - 1) + 1
                    dated[i] = replace(payment, expiry_ms=self._taken[payment] + int(1000 * lifetime))
        return dated


def check_distinct(items: Iterable[Hashable]) -> None:
    positions: dict[Hashable, int] = {}
    for position, item in enumerate(items, 1):
        if (first := positions.setdefault(item, position)) != position:
            raise ValueError(f"items {first} and {position} are the same item, which would be paid once; give each its own nonce")
