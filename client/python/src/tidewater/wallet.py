"""Retries, failover and waiting. They are safe because a wallet only ever sends the same bytes again."""

import logging
import math
import random
import time
from collections.abc import Callable, Sequence
from functools import partial
from typing import Self, TypeVar

from .answers import Fate, Fees, Question, Story
from .errors import (
    NoAnswer,
    NotAccepted,
    Problem,
    TidewaterError,
    Undecided,
    Unreachable,
)
from .items import Body, Bundle
from .node import Ack, Node, nodes_of

T = TypeVar("T")

MAX_QUESTIONS = 1000
MAX_SEEKS = 8  # finds one relay of four behind a balancer that picks at random, nine times in ten
ITEM_AT_FAULT = (400, 413, 422)  # statuses that every relay would give
NEVER_VALID = ("truncated", "malformed", "oversized", "bad_proof", "wrong_network")
# All in seconds.
MIN_LIFE = 3.0  # that a relay accepts
MIN_PAUSE, MAX_PAUSE = 0.25, 4.0
OVERDUE = 10.0  # for a logged item to reach the builders, even in a shortage
UNSEEN_PATIENCE = 2.0  # before an item that nobody has is sent again
FATE_RETENTION = 600.0  # after an item's end

log = logging.getLogger(__name__)


class Stopped(TidewaterError):
    """`Wallet.send_in_order` did not get every item included. `fates` has each item's, in order, and all are final."""

    def __init__(self, reason: str, fates: list[Fate]) -> None:
        super().__init__(reason, fates)
        self.reason, self.fates = reason, fates

    def __str__(self) -> str:
        return f"{sum(fate.state == 'never' for fate in self.fates)} of {len(self.fates)} items will never be included: {self.reason}"


class Wallet:
    """Gets items included through any of some relays. It stays with one for as long as that works. Threads may share it."""

    def __init__(self, relays: str | Node | Sequence[str | Node], *, ack: Ack = "replicated") -> None:
        self.relays, self.ack, self._first = nodes_of(relays), ack, 0

    def close(self) -> None:
        for relay in self.relays:
            relay.close()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def submit(self, bundle: Bundle, *, after: str | None = None, timeout: float = math.inf) -> list[Story]:
        """Tries one relay after another until one accepts the bundle or finds it invalid, or its life or `timeout` runs out.

        It raises `NotAccepted` only if each request that was sent got a relay's conclusive code, and otherwise `Undecided`.
        """
        deadline, doubt = time.monotonic() + min(timeout, bundle.life_left - MIN_LIFE), False

        def attempt(relay: Node) -> list[Story]:
            nonlocal doubt
            try:
                return _seek(relay, bundle, self.ack, after)
            except NoAnswer as silence:
                doubt = doubt or not isinstance(silence, Unreachable)
                raise
            except Problem as problem:
                doubt = doubt or not problem.conclusive
                # A second relay's copy would add work just when the network is late. But half of the time is left for one.
                if problem.code == "unconfirmed" and (stories := _await_replicas(relay, bundle, min(OVERDUE, (deadline - time.monotonic()) / 2))):
                    return stories
                raise

        try:
            return self._any(attempt, deadline)
        except (Problem, NoAnswer) as error:
            raise (Undecided if doubt else NotAccepted)(error) from error

    def fates(self, items: Sequence[Question | Body], *, timeout: float = 30.0) -> list[Fate]:
        """Asks any relay about any number of items. If none answers within `timeout`, it raises a relay's error."""
        fates: list[Fate] = []
        for at in range(0, len(items), MAX_QUESTIONS):
            fates += self._any(partial(Node.fates, items=items[at : at + MAX_QUESTIONS]), time.monotonic() + timeout)
        return fates

    def fees(self, *, timeout: float = 30.0) -> Fees:
        """Asks what fee to offer, at the relay that would be tried first."""
        return self._any(Node.fees, time.monotonic() + timeout)

    def wait(self, bundle: Bundle, *, after: str | None = None, timeout: float | None = None) -> list[Fate]:
        """Returns each item's final fate, `included` or `never`. If nobody has an item that still lives, it submits the bundle again.

        So after a crash, or `Undecided`, this is all that a saved bundle needs. It raises `Undecided` after `timeout`,
        by default ten minutes past the expiry, or if the builders no longer keep the batches that could tell.
        """
        return self._wait(bundle, lambda: self._resubmit(bundle, after), timeout)

    def send_in_order(self, bundles: Sequence[Bundle]) -> list[Fate]:
        """Sends bundles so that none is in an earlier batch than the one before it, and returns once all are included.

        If a bundle fails it sends no more, and raises `Stopped` once every item has ended, or `Undecided` if it can't learn how.
        It raises `NotAccepted` at once if the first bundle could never be valid. After a crash, call it again with the same bundles.
        """
        afters = [None, *(bundle.bodies[-1].id for bundle in bundles)]
        ended: list[list[Fate]] = []

        def all_included(count: int) -> bool:
            """Waits for so many of the first bundles, or until one of them has failed."""
            while (whole := all(fate.state == "included" for fates in ended[-1:] for fate in fates)) and len(ended) < count:
                ended.append(self.wait(bundles[len(ended)], after=afters[len(ended)]))
            return whole

        failure = None
        for at, bundle in enumerate(bundles):
            if not (failure := self._try(bundle, afters[at], UNSEEN_PATIENCE)):
                continue
            if at == 0 and isinstance(failure, NotAccepted) and isinstance(failure.reason, Problem) and failure.reason.code in NEVER_VALID:
                raise failure
            # The relay that has the earlier bundles may be gone. Any relay takes this one once those are final.
            if not all_included(at) or (failure := self._try(bundle, afters[at], math.inf)) and not all_included(at + 1):
                break
        if all_included(len(bundles)):
            return [fate for fates in ended for fate in fates]
        ended += [self._wait(bundle, lambda: None) for bundle in bundles[len(ended) :]]  # an earlier call may have sent them
        raise Stopped(str(failure.args[0]) if failure else "they expired", [fate for fates in ended for fate in fates])

    def _wait(self, bundle: Bundle, resubmit: Callable[[], None], timeout: float | None = None) -> list[Fate]:
        deadline = time.monotonic() + (max(0, bundle.life_left) + FATE_RETENTION if timeout is None else timeout)
        waiting, seen = list(bundle.bodies), time.monotonic()
        ended: dict[Body, Fate] = {}
        while True:
            try:
                fates = self.fates(waiting[:1], timeout=deadline - time.monotonic())
                if fates[0].final:  # they travel together, so only now are the others worth asking about
                    fates += self.fates(waiting[1:], timeout=deadline - time.monotonic())
            except (Problem, NoAnswer) as error:
                raise Undecided(error) from error
            ended |= {body: fate for body, fate in zip(waiting, fates) if fate.final}
            if not (waiting := [body for body in waiting if body not in ended]):
                return [ended[body] for body in bundle.bodies]
            if fates[0].state == "pruned" or time.monotonic() > deadline:
                raise Undecided(next(f"item {fate.id} is {fate.state}" for fate in fates if not fate.final))
            if fates[0].state != "unseen":
                seen = time.monotonic()
            elif time.monotonic() - seen > UNSEEN_PATIENCE and bundle.life_left > MIN_LIFE:
                resubmit()
                seen = time.monotonic()
            time.sleep(MIN_PAUSE)

    def _resubmit(self, bundle: Bundle, after: str | None) -> None:
        if failure := self._try(bundle, after, 0):
            log.warning("nobody has item %s, and it could not be sent again: %s", bundle.bodies[0].id, failure)

    def _try(self, bundle: Bundle, after: str | None, timeout: float) -> NotAccepted | Undecided | None:
        try:
            self.submit(bundle, after=after, timeout=timeout)
        except (NotAccepted, Undecided) as failure:
            return failure
        return None

    def _any(self, call: Callable[[Node], T], deadline: float) -> T:
        """Returns the first relay's success. Each is tried at least once, unless the request itself is at fault."""
        while True:
            pause, hopeful, first = MAX_PAUSE, False, self._first
            errors: list[Problem | NoAnswer] = []
            for relay in self.relays[first:] + self.relays[:first]:
                try:
                    answer = call(relay)
                except (Problem, NoAnswer) as error:
                    if isinstance(error, NoAnswer):
                        pause, hopeful = MIN_PAUSE, True
                    elif error.status in ITEM_AT_FAULT:
                        raise
                    elif error.code == "out_of_order":  # each try costs an upload, and any relay will do once the earlier item is final
                        hopeful = True
                    elif error.status >= 429:
                        pause, hopeful = min(pause, max(MIN_PAUSE, error.retry_after)), True
                    log.info("%s failed: %s", relay.name, error)
                    errors.append(error)
                else:
                    self._first = self.relays.index(relay)
                    return answer
            pause *= random.uniform(1, 1.5)  # so that refused wallets don't all come back together
            if not hopeful or time.monotonic() + pause > deadline:
                raise max(errors, key=lambda error: isinstance(error, Problem))  # a node's own word says the most
            time.sleep(pause)


def _seek(relay: Node, bundle: Bundle, ack: Ack, after: str | None) -> list[Story]:
    """Submits at an address that may be a balancer's.

    The next request may reach the relay that has the earlier item, which spares the wait for that item's batch.
    So after `out_of_order` it asks again at once, for as long as that costs no upload.
    """
    try:
        return relay.submit(bundle, ack=ack, after=after)
    except Problem as problem:
        for _ in range(MAX_SEEKS if problem.code == "out_of_order" else 0):
            if stories := relay.offer(bundle, ack=ack, after=after):
                return stories
        raise


def _await_replicas(relay: Node, bundle: Bundle, patience: float) -> list[Story] | None:
    """Asks by ID about items that a relay has logged, which spares the upload."""
    due, ids = time.monotonic() + patience, bundle.ids
    stories: list[Story] = []
    while len(stories) < len(ids):
        try:
            story = relay.story(ids[len(stories)])
            if story.replicated or story.state == "included":
                stories.append(story)
                continue
        except (Problem, NoAnswer) as error:
            log.info("%s failed: %s", relay.name, error)
        if time.monotonic() > due:
            return None
        time.sleep(MIN_PAUSE)
    return stories
