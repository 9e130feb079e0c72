"""One node's failure, quota or mistake leads to the next node."""

import logging
import random
import time
from collections.abc import Callable
from typing import TypeVar

from .errors import NoAnswer, Problem, Unreachable
from .node import Node

T = TypeVar("T")

REJECTIONS = (400, 413, 422)  # statuses that the same node would give again
# How much one node's error says about the items, from the least. A node may be of another network, or have a small quota.
NO_WORD, OF_THE_NODE, FOR_NOW, OF_THE_ITEMS, OF_THE_LEDGER = range(5)
MIN_PAUSE, MAX_PAUSE = 0.25, 4.0  # seconds

log = logging.getLogger(__name__)


class Failover:
    """Stays with one relay for as long as that works. Threads may share it."""

    def __init__(self, relays: list[Node]) -> None:
        self.relays, self._first = relays, 0

    @property
    def current(self) -> Node:
        return self.relays[self._first]

    def leave(self, relay: Node) -> None:
        """Makes a relay the last to be tried."""
        self._first = (self.relays.index(relay) + 1) % len(self.relays)

    def first_success(self, call: Callable[[Node], T], deadline: float) -> T:
        """Returns the first relay's success. Each is tried at least once, and not again once it has rejected the request."""
        errors: dict[Node, Problem | NoAnswer] = {}
        while True:
            first = self._first
            for relay in self.relays[first:] + self.relays[:first]:
                if rejects(errors.get(relay)):
                    continue
                try:
                    answer = call(relay)
                except (Problem, NoAnswer) as error:
                    if _weight(error) == OF_THE_LEDGER:
                        raise
                    log.info("%s failed: %s", relay.name, error)
                    errors[relay] = error
                else:
                    self._first = self.relays.index(relay)
                    return answer
            weightiest = max(errors.values(), key=_weight)
            passing = [error for error in errors.values() if isinstance(error, NoAnswer) or error.status >= 429]
            if _weight(weightiest) == OF_THE_ITEMS:  # bad input doesn't wait for a relay that is down
                passing = [error for error in passing if not isinstance(error, Unreachable)]
            pause = min(map(_pause, passing), default=0) * random.uniform(1, 1.5)  # so that refused wallets don't all come back together
            if not passing or time.monotonic() + pause > deadline:
                if isinstance(weightiest, Problem):
                    weightiest.others = [other for other in errors.values() if isinstance(other, Problem) and other is not weightiest]
                raise weightiest
            time.sleep(pause)


def rejects(error: Problem | NoAnswer | None) -> bool:
    return isinstance(error, Problem) and (error.status in REJECTIONS or error.code == "wrong_role")


def _weight(error: Problem | NoAnswer) -> int:
    if isinstance(error, NoAnswer):
        return NO_WORD
    if error.refused:
        return FOR_NOW
    if error.code in ("expired", "order_broken"):
        return OF_THE_LEDGER
    return OF_THE_ITEMS if rejects(error) and error.code not in ("wrong_network", "bad_request", "oversized", "wrong_role") else OF_THE_NODE


def _pause(error: Problem | NoAnswer) -> float:
    if isinstance(error, NoAnswer):
        return MIN_PAUSE
    if error.code == "out_of_order":  # each try costs an upload, and any relay will do once the earlier item is final
        return MAX_PAUSE
    return min(MAX_PAUSE, max(MIN_PAUSE, error.retry_after))
