"""Retries, failover and waiting. They are safe because a wallet sends the same bytes again. Only `pay` and `pay_all` sign again."""

import json
import logging
import math
import os
import time
from collections.abc import Callable, Sequence
from functools import partial
from itertools import cycle, pairwise
from pathlib import Path
from typing import Self

from .answers import Fate, Fees, Question, Story
from .distinct import check_distinct
from .errand import Errand, clock_complaint, undecided_unless_unpaid
from .errors import (
    NoAnswer,
    NotAccepted,
    Problem,
    TidewaterError,
    Undecided,
    Unreachable,
)
from .failover import MIN_PAUSE, Failover
from .items import DEFAULT_LIFETIME, MAX_LIFE, MIN_LIFE, Body, Bundle, Payment
from .node import Ack, Node, nodes_of
from .orders import Order, Outcome, Payer
from .pace import LEAST_RATE, until
from .panel import REMEDY, TOO_FEW, Panel, panels_of, poll
from .prover import Prover
from .record import Record

Nodes = str | Node | Sequence[str | Node]

MAX_QUESTIONS = 1000
MAX_SEEKS = 8  # finds one relay of four behind a balancer that picks at random, nine times in ten
NEVER_VALID = ("truncated", "malformed", "oversized", "bad_proof")
# All in seconds.
SLOW_UPLOAD = 10.0  # that a relay allows by default: a proof at 13 KB/s
OVERDUE = 10.0  # for a logged item to reach the builders, even in a shortage
HALT_PAUSE = 2.0  # between questions while the chain stands
HOLD = 1  # seconds for which a relay holds a question while its item is pending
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


class OutOfOrder(TidewaterError):
    """`Wallet.send_in_order` got every item included, but a bundle is in an earlier batch than the one before it. `fates` has each item's."""

    def __init__(self, reason: str, fates: list[Fate]) -> None:
        super().__init__(reason, fates)
        self.reason, self.fates = reason, fates

    def __str__(self) -> str:
        return f"every item is included, but not in order: {self.reason}"


class _NeverValid(NotAccepted):
    """Every relay has said that no relay could ever have taken the bundle."""


class Wallet:
    """Gets items included through any of some relays. It stays with one for as long as that works. Threads may share it.

    `builders` and `trusted` are more nodes that it asks how an item has ended. A trusted node is one whose word alone is believed, such as your own.
    """

    def __init__(self, relays: Nodes, *, ack: Ack = "replicated", builders: Nodes = (), trusted: Nodes = ()) -> None:
        self.relays, self.ack = nodes_of(relays), ack
        self.builders, self.trusted = (nodes_of(nodes) if nodes or nodes == "" else [] for nodes in (builders, trusted))
        self._failover = Failover(self.relays)
        self._panels: dict[str, list[Panel]] = {}  # by network

    def check_clock(self) -> None:
        """Raises `ValueError` if this machine's clock is so far from a relay's that it would take none of the items signed here.

        Call it before you save an item: builders can't tell `never` of one that is older than their batches, or before its expiry.
        It passes if no relay is ready.
        """
        for relay in self.relays:
            try:
                status = relay.status()
            except TidewaterError:
                continue
            if status.get("ready"):
                if complaint := clock_complaint(relay, status):
                    raise ValueError(complaint)
                return

    def close(self) -> None:
        for node in *self.relays, *self.builders, *self.trusted:
            node.close()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def pay(
        self, record: Record | str | os.PathLike[str], payment: Payment | Order, *,
        prover: Prover, genesis: str | os.PathLike[str] | None = None, lifetime: float = DEFAULT_LIFETIME, timeout: float = math.inf, unsent_until_ms: int | None = None,
    ) -> Fate:  # fmt: skip
        """Gets a payment included exactly once, however often it is called with that record, killed, or run twice at once.

        It records each item before it signs it, and issues another only once the last one's fate is a final `never`. So it outlasts any halt.
        It takes no refusal for proof, and believes an ending only from a trusted node, from a third of the builders, or from over a tenth of
        the relays. `genesis` is the network's file, which says how many those are. docs/paying.md has all that the call trusts.

        After any error it is safe to call again.
        After `Undecided` the payment may be made, so don't make it under another name. Any other error shows that it is not.

        An `Order` is its own name, so it takes the records' folder in place of a `Record`, and no `genesis`. See `pay_orders`.
        """
        if isinstance(payment, Order) and not isinstance(record, Record):
            return self.pay_orders(record, [payment], prover=prover, timeout=timeout, unsent_until_ms=unsent_until_ms)[0].fate()
        if isinstance(payment, Order) or not isinstance(record, Record) or genesis is None or unsent_until_ms is not None:
            raise ValueError("a Payment needs a Record and genesis; an Order needs a folder in place of the Record, and it alone takes unsent_until_ms")
        return self.pay_all(record, [payment], prover=prover, genesis=genesis, lifetime=lifetime, timeout=timeout)[0]

    def pay_orders(
        self, records: str | os.PathLike[str], orders: Sequence[Order], *, prover: Prover, timeout: float = math.inf, unsent_until_ms: int | None = None
    ) -> list[Outcome]:
        """Pays each order at most once, even if its record is lost or others pay it too. They share bundles, and are included in any order. The prover needs no key.

        An order that is older than the nodes' batches needs `unsent_until_ms`: your word that nobody had sent it before that time,
        as when it has just come from its signer. A retry must give the same time, and never the time of the retry.
        """
        check_distinct(order.id for order in orders)
        try:
            if not os.fspath(records):
                raise ValueError("the folder of records is empty text")
            return prover.pay_orders(orders, Payer(Path(records), self.relays, self.builders, self.trusted, self.ack, unsent_until_ms, timeout)) if orders else []
        except Exception as error:  # this call or another may have sent them
            raise Undecided(repr(error)) from error

    def pay_all(
        self, record: Record, payments: Sequence[Payment], *,
        prover: Prover, genesis: str | os.PathLike[str], lifetime: float = DEFAULT_LIFETIME, timeout: float = math.inf,
    ) -> list[Fate]:  # fmt: skip
        """Is `pay` for a list of lines, which it sends in bundles and in order. It pays no line behind one that every relay rejects.

        A line whose item expires while a later line's is included is paid after that line. The fates' heights show it.
        """
        with undecided_unless_unpaid(record), until(deadline := time.monotonic() + timeout):
            network, current = json.loads(Path(genesis).read_bytes()), self.relays.index(self._failover.current)
            relays = self.relays[current:] + self.relays[:current]
            # A relay that accepts may be lying, so each round of sends begins at the next relay.
            senders = (Wallet(relays[at:] + relays[:at], ack=self.ack).submit for at in cycle(range(len(relays))))
            panels = partial(panels_of, network, relays, self.builders, self.trusted)
            return Errand(record, payments, prover, network, lifetime, deadline, relays, panels, senders).run()

    def submit(self, bundle: Bundle, *, after: str | None = None, timeout: float = math.inf) -> list[Story]:
        """Tries one relay after another until one accepts the bundle, all that can be reached reject it, or its life or `timeout` runs out.

        It raises `NotAccepted` only if each request that was sent got a relay's conclusive code, and otherwise `Undecided`.
        """
        deadline, doubt, slow = time.monotonic() + min(timeout, bundle.life_left - MIN_LIFE, MAX_LIFE), False, False
        invalid_at: set[Node] = set()

        def attempt(relay: Node) -> list[Story]:
            nonlocal doubt, slow
            # A silent relay is soon left. But a slow line looks the same, so later tries get longer: up to half of the spare life.
            more = max(0, min(SLOW_UPLOAD, (bundle.life_left - MIN_LIFE) / 2)) if slow else 0
            began = time.monotonic()
            try:
                return _seek(relay, bundle, self.ack, after, relay.timeout + more)
            except Unreachable:
                raise
            except NoAnswer:
                doubt, slow = True, slow or time.monotonic() - began >= relay.timeout
                raise
            except Problem as problem:
                if problem.code in NEVER_VALID and len(bundle.bodies) <= (problem.quota or math.inf):
                    invalid_at.add(relay)
                doubt = doubt or not problem.conclusive
                if problem.code == "unconfirmed" and (stories := _await_replicas(relay, bundle, problem, deadline)):
                    return stories
                raise

        try:
            with until(deadline + SLOW_UPLOAD + len(bytes(bundle)) / LEAST_RATE):  # an upload that has begun may end
                return self._failover.first_success(attempt, deadline)
        except (Problem, NoAnswer) as error:
            raise (Undecided if doubt else _NeverValid if invalid_at == set(self.relays) else NotAccepted)(error) from error

    def fates(self, items: Sequence[Question | Body], *, timeout: float = 30.0) -> list[Fate]:
        """Asks any relay about any number of items. If none answers within `timeout`, it raises a relay's error.

        It says `pruned` or `unknown` only if no relay knows more. Give each item's `Body` if you have it, since an ID shows neither the
        expiry nor the network. It says `never` only of a `Body`, and on the word of as many nodes as `pay` needs. With fewer it says `unknown`.
        """
        fates: list[Fate] = []
        for at in range(0, len(items), MAX_QUESTIONS):
            fates += self._fates(items[at : at + MAX_QUESTIONS], time.monotonic() + timeout)
        return fates

    def _fates(self, items: Sequence[Question | Body], deadline: float, wait: int = 0) -> list[Fate]:
        with until(deadline):
            fates = self._fates_at_any(items, deadline, wait)
            claimed = {i: item for i, (item, fate) in enumerate(zip(items, fates)) if fate.state == "never" and isinstance(item, Body)}
            panels = self._panels_of(next(iter(claimed.values())).network) if claimed else []
            for (i, body), said in zip(claimed.items(), poll(panels or [], list(claimed.values()))):
                fates[i] = said.ending or Fate(body.id, "unknown", False, None, None, too_few_nodes=panels is not None and said.short)
        return fates

    def _panels_of(self, network: str) -> list[Panel] | None:
        """Returns None if no node can supply the network's genesis just now, which says how many may lie."""
        for node in *self.trusted, *self.relays, *self.builders:
            try:
                if network not in self._panels:
                    self._panels[network] = panels_of(node.genesis(network), self.relays, self.builders, self.trusted)
            except (Problem, NoAnswer) as error:
                log.warning("%s gives no genesis: %s", node.name, error)
            except ValueError:  # no panel is large enough
                self._panels[network] = []
        return self._panels.get(network)

    def _fates_at_any(self, items: Sequence[Question | Body], deadline: float, wait: int) -> list[Fate]:
        teller, fates = self._failover.first_success(lambda relay: (relay, relay.fates(items, wait=wait)), deadline)
        for relay in self.relays:
            unsettled = [i for i, fate in enumerate(fates) if fate.state in ("pruned", "unknown") or fate.needs_body]
            if relay is teller or not unsettled:
                continue
            try:
                for i, fate in zip(unsettled, relay.fates([items[i] for i in unsettled])):
                    fates[i] = max(fates[i], fate, key=partial(_credence, items[i]))
            except (Problem, NoAnswer) as error:
                log.info("%s failed: %s", relay.name, error)
        return fates

    def fees(self, *, timeout: float = 30.0) -> Fees:
        """Asks what fee to offer, at the relay that would be tried first."""
        return self._failover.first_success(Node.fees, time.monotonic() + timeout)

    def wait(self, bundle: Bundle, *, after: str | None = None, timeout: float | None = None) -> list[Fate]:
        """Returns each item's final fate, `included` or `never`. If nobody has an item that still lives, it submits the bundle again.

        If its relay is slow to have the item replicated, it submits the bundle to the next.
        So after a crash, or `Undecided`, this is all that a saved bundle needs. It raises `Undecided` after `timeout`,
        by default ten minutes past the expiry, if the builders no longer keep the batches that could tell, or if it has too few nodes to believe a `never`.
        """
        return self._wait(bundle, lambda: self._resubmit(bundle, after), timeout)

    def send_in_order(self, bundles: Sequence[Bundle]) -> list[Fate]:
        """Sends bundles so that none is in an earlier batch than the one before it, and returns once all are included.

        If a bundle fails it sends no more, and raises `Stopped` once every item has ended, or `Undecided` if it can't learn how.
        It raises `NotAccepted` at once if every relay says that the first bundle could never be valid, and the network knows none of its items.
        It raises `OutOfOrder` if the order was not kept. After a crash, call it again with the same bundles.
        """
        check_distinct(body for bundle in bundles for body in bundle.bodies)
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
            if at == 0 and isinstance(failure, _NeverValid) and not self._known(bundle):
                raise failure
            # The relay that has the earlier bundles may be gone. Any relay takes this one once those are final.
            if not all_included(at) or (failure := self._try(bundle, afters[at], math.inf)) and not all_included(at + 1):
                break
        if all_included(len(bundles)):
            return _in_order(ended)
        ended += [self._wait(bundle, lambda: None) for bundle in bundles[len(ended) :]]  # an earlier call may have sent them
        reason = failure.args[0] if failure else None
        raise Stopped(str(reason or "they expired"), [fate for fates in ended for fate in fates]) from reason

    def _known(self, bundle: Bundle) -> bool:
        try:
            states = {fate.state for fate in self.fates(bundle.bodies)} - {"unseen", "never"}
        except (Problem, NoAnswer) as error:
            raise Undecided(error) from error
        if states == {"unknown"}:
            raise Undecided("no relay can tell the fates of some of the items")
        return bool(states)

    def _wait(self, bundle: Bundle, resubmit: Callable[[], None], timeout: float | None = None) -> list[Fate]:
        deadline = time.monotonic() + (max(0, bundle.life_left) + FATE_RETENTION if timeout is None else timeout)
        waiting, seen = list(bundle.bodies), time.monotonic()
        overdue = seen + min(OVERDUE, (bundle.life_left - MIN_LIFE) / 2)
        ended: dict[Body, Fate] = {}
        while True:
            due = time.monotonic() + MIN_PAUSE  # in case the relay does not hold its answer
            try:
                fates = self._fates(waiting[:1], deadline, HOLD if time.monotonic() + HOLD < deadline else 0)
                if fates[0].final:  # they travel together, so only now are the others worth asking about
                    fates += self.fates(waiting[1:], timeout=deadline - time.monotonic())
            except (Problem, NoAnswer) as error:
                raise Undecided(error) from error
            ended |= {body: fate for body, fate in zip(waiting, fates) if fate.final}
            if not (waiting := [body for body in waiting if body not in ended]):
                return [ended[body] for body in bundle.bodies]
            if any(fate.too_few_nodes for fate in fates) and bundle.life_left < 0:
                raise Undecided(f"a node says that an item has expired, and may be lying: {TOO_FEW}. {REMEDY}")
            if fates[0].state == "pruned" or time.monotonic() > deadline:
                raise Undecided(next(f"item {fate.id} is {fate.state}" for fate in fates if not fate.final))
            if time.monotonic() > overdue and bundle.life_left > MIN_LIFE and len(self.relays) > 1:
                if _stranded(relay := self._failover.current, waiting[0]):
                    self._failover.leave(relay)
                    resubmit()
                    seen = time.monotonic()
                overdue = time.monotonic() + OVERDUE
            if fates[0].state not in ("unseen", "unknown"):
                seen = time.monotonic()
            elif time.monotonic() - seen > UNSEEN_PATIENCE and bundle.life_left > MIN_LIFE:
                resubmit()
                seen = time.monotonic()
            time.sleep(max(0, due - time.monotonic()))

    def _resubmit(self, bundle: Bundle, after: str | None) -> None:
        if failure := self._try(bundle, after, 0):
            log.warning("nobody has item %s, and it could not be sent again: %s", bundle.bodies[0].id, failure)

    def _try(self, bundle: Bundle, after: str | None, timeout: float) -> NotAccepted | Undecided | None:
        try:
            self.submit(bundle, after=after, timeout=timeout)
        except (NotAccepted, Undecided) as failure:
            return failure
        return None


def _credence(item: Question | Body, fate: Fate) -> int:
    """Ranks nodes' answers. Without the item, a node that has not found it may be another network's."""
    if fate.needs_body:
        return -1
    if isinstance(item, Body):
        return {"unknown": -1, "unseen": 1, "pending": 2, "never": 3, "included": 4}.get(fate.state, 0)
    return {"unseen": 1, "pruned": 2, "pending": 3, "included": 4}.get(fate.state, 0)


def _in_order(bundles: list[list[Fate]]) -> list[Fate]:
    """Joins the fates of bundles that are all included, or raises `OutOfOrder`."""
    joined = [fate for fates in bundles for fate in fates]
    for number, (earlier, later) in enumerate(pairwise([fate.height or 0 for fate in fates] for fates in bundles), 1):
        if min(later) < max(earlier):
            raise OutOfOrder(f"bundle {number} is in batch {max(earlier)}, and the next in batch {min(later)}", joined)
    return joined


def _seek(relay: Node, bundle: Bundle, ack: Ack, after: str | None, timeout: float) -> list[Story]:
    """Submits at an address that may be a balancer's.

    The next request may reach the relay that has the earlier item, which spares the wait for that item's batch.
    So after `out_of_order` it asks again at once, for as long as that costs no upload.
    """
    try:
        return relay.submit(bundle, ack=ack, after=after, timeout=timeout)
    except Problem as problem:
        for _ in range(MAX_SEEKS if problem.code == "out_of_order" else 0):
            if stories := relay.offer(bundle, ack=ack, after=after, timeout=timeout):
                return stories
        raise


def _stranded(relay: Node, body: Body) -> bool:
    """Whether an item may be at this relay alone. Its fate can't tell: a relay calls its own items `pending`, though no builder has them."""
    try:
        story = relay.story(body.id)
    except (Problem, NoAnswer) as error:
        return not (isinstance(error, Problem) and error.code == "not_found")
    if story.halt:
        log.warning("%s keeps item %s: %s", relay.name, story.id, story.halt)
    return not (story.replicated or story.final or story.state != "lost" and story.halt and story.halt.everywhere)


def _await_replicas(relay: Node, bundle: Bundle, unconfirmed: Problem, deadline: float) -> list[Story] | None:
    """Asks by ID about items that a relay has logged, which spares the upload.

    A second relay's copy would add work just when the network is late. But half of the time is left for one, unless
    the relay says that the chain stands everywhere. If it still does at the deadline, this raises `Undecided`.
    """

    def overdue() -> float:
        return time.monotonic() + min(OVERDUE, (deadline - time.monotonic()) / 2)

    due, ids, warned = overdue(), bundle.ids, False
    stories: list[Story] = []
    while len(stories) < len(ids):
        try:
            story = relay.story(ids[len(stories)])
            if story.replicated or story.state == "included":
                stories.append(story)
                continue
            unconfirmed.halt = None if story.state == "lost" else story.halt
        except (Problem, NoAnswer) as error:
            log.info("%s failed: %s", relay.name, error)
            unconfirmed.halt = None
        if halted := bool(unconfirmed.halt and unconfirmed.halt.everywhere):
            if time.monotonic() > deadline:
                raise Undecided(unconfirmed) from unconfirmed
            if not warned:
                log.warning("%s keeps item %s: %s", relay.name, story.id, unconfirmed.halt)
            due, warned = overdue(), True
        elif time.monotonic() > due:
            return None
        time.sleep(max(MIN_PAUSE, min(HALT_PAUSE, (due - time.monotonic()) / 2)) if halted else MIN_PAUSE)
    return stories
