"""One call of `Wallet.pay` or `Wallet.pay_all`."""

import logging
import time
from collections.abc import Callable, Iterator, Sequence
from contextlib import contextmanager
from dataclasses import dataclass, field, replace
from functools import partial

from .answers import Fate, Json
from .courier import Courier, Sender
from .distinct import check_distinct
from .errors import (
    Forgotten,
    NameTaken,
    NotPaid,
    TidewaterError,
    Undecided,
)
from .failover import MAX_PAUSE, MIN_PAUSE
from .folder import begin_if_unused
from .items import (
    MAX_BUNDLE,
    MAX_LIFE,
    MIN_LIFE,
    Body,
    Payment,
    check_recipient,
    encode,
)
from .node import Node
from .panel import REMEDY, TOO_FEW, Panel, poll
from .prover import Prover
from .record import Issue, Record
from .turn import in_turns

MOST_POLL_PAUSE = 2  # seconds for which nodes hold a question while its items are pending. Those that don't are asked at least so often

log = logging.getLogger(__name__)


@dataclass
class Errand:
    """Invariant: an item is in the record before it is signed, and a line gets another only after a `never` that no liar could have given."""

    record: Record
    payments: Sequence[Payment]
    prover: Prover
    genesis: Json
    lifetime: float
    deadline: float
    relays: list[Node]
    panels: Callable[[], list[Panel]]
    senders: Iterator[Sender]
    _sample: Body = field(init=False)  # shows the prover's network and sender
    _own: set[Body] = field(default_factory=set)  # the items that this call last tried to issue

    def run(self) -> list[Fate]:
        self._check_input()
        (self._sample,) = self.prover.prove(Payment(nonce=0, expiry_ms=1)).bodies  # it has long expired
        if self.prover.key_file:
            begin_if_unused(self.record.path.parent, self.prover.key_file, self._sample.sender)
        self.record.open()
        while self._check_terms() or len(self.record.lines) < len(self.payments) or any(issue.state != "included" for issue in self.record.lines):
            panels = self.panels()
            if any(issue.state == "issued" for issue in self.record.lines):
                self._settle(panels)
                continue
            for line, payment in enumerate(self.payments):  # only now, so that what an earlier release issued can still end
                if line >= len(self.record.lines) or self.record.lines[line].state == "never":
                    check_recipient(payment)
            if self._await_relay():
                self._issue()
        return [Fate(i.body.id, "included", True, i.height, f"/v1/batches/{i.height}/items/{i.body.id}") for i in self.record.lines]

    def _check_input(self) -> None:
        if not self.genesis["block_interval_ms"]:
            raise ValueError("this network has no chain, so items are sealed but never included")
        if not self.prover.keeps_key:
            raise ValueError("the prover needs a key file, by which a second call knows the payment")
        if not MIN_LIFE < self.lifetime <= MAX_LIFE:
            raise ValueError(f"a lifetime of {self.lifetime:g} s, want over {MIN_LIFE:g} and at most {MAX_LIFE:g}")
        if any(payment.expiry_ms for payment in self.payments):
            raise ValueError("a payment has no expiry, since each of its items gets its own")
        check_distinct(position if payment.nonce is None else payment for position, payment in enumerate(self.payments))

    def _is_made_by(self, issue: Issue) -> bool:
        """It passes over the fee, so that a later call may offer another for the next item."""
        payment, body = self.payments[issue.line - 1], issue.body
        return body == self._encode(replace(payment, fee=body.fee, expiry_ms=body.expiry_ms, nonce=body.nonce if payment.nonce is None else payment.nonce))

    def _encode(self, payment: Payment) -> Body:
        return encode(payment, self._sample.network, self._sample.sender)

    def _check_terms(self) -> bool:
        """Another payment's item frees its line by ending as `never`. Reports whether one is left that may."""
        lines = self.record.lines
        others = [issue for issue in lines[: len(self.payments)] if issue.state != "never" and not self._is_made_by(issue)]
        for issue in others:
            body = issue.body
            if issue.state == "included" or body.expiry_ms > 1000 * time.time() or body.network != self._sample.network:
                terms = f"{body.amount} from {body.sender} to {body.target} with nonce {body.nonce} on network {body.network}"
                raise NameTaken(f"item {body.id} is {issue.state}, and pays {terms}", issue.line)
        if lines and len(lines) != len(self.payments):
            raise NameTaken(f"it has {len(lines)} lines, and not {len(self.payments)}", min(len(lines), len(self.payments)) + 1)
        return bool(others)

    def _await_relay(self) -> bool:
        """An item that is issued with no relay in reach, or by a clock that is hours off, could be forgotten before the wallet can ask about it.

        Returns False if another process has added to the record meanwhile.
        """
        pause = MIN_PAUSE
        while True:
            unfit: list[str] = []
            for relay in self.relays:
                try:
                    status = relay.status()
                except TidewaterError as error:
                    log.warning("%s", error)
                    continue
                if status.get("network") != self._sample.network:
                    unfit.append(f"{relay.name} is of network {status.get('network')}, and not of {self._sample.network}")
                elif status.get("role") == "builder":
                    unfit.append(f"{relay.name} is a builder, and only relays take items")
                elif status.get("role") == "follower" and all(panel.role == "relay" for panel in self.panels()):
                    unfit.append(f"{TOO_FEW}: {relay.name} is a follower, which has no seat and counts only if it is trusted")
                elif not status.get("ready") or not isinstance(time_ms := status.get("time_ms"), int) or abs(time_ms) >= 2**63:
                    log.warning("%s is not ready: %s", relay.name, status.get("not_ready"))
                elif complaint := clock_complaint(relay, status, self.lifetime - MIN_LIFE):
                    unfit.append(complaint)
                else:
                    return True
            if len(unfit) == len(self.relays):
                raise ValueError(unfit[0])
            for complaint in unfit:
                log.warning("%s", complaint)
            if self.record.read():
                return False
            if time.monotonic() > self.deadline:
                raise NotPaid("no relay was ready in time")
            time.sleep(pause := min(2 * pause, MAX_PAUSE))

    def _issue(self) -> None:
        """A line keeps the nonce of its earlier items, so that an application which refuses used nonces is a second guard."""
        due = dict(enumerate(self.payments, 1))
        for issue in self.record.lines:
            if issue.state != "never":
                del due[issue.line]
            elif self._is_made_by(issue):
                due[issue.line] = replace(due[issue.line], nonce=issue.body.nonce)
        # Or else an equal payment under another name could get this very item, and both be told as paid.
        complete = in_turns(self.record.path.parent, list(due.values()), partial(self.prover.complete, lifetime=self.lifetime))
        bodies = [self._encode(payment) for payment in complete]
        self._own = set(bodies)
        self.record.add([Issue(line, body) for line, body in zip(due, bodies)])

    def _settle(self, panels: list[Panel]) -> None:
        """Sends the record's open items for as long as they live and may be missing, until each has an ending in the record."""
        ours = [issue.body for issue in self.record.lines if issue.state == "issued" and self._is_made_by(issue)]
        courier = Courier(ours, min(MAX_BUNDLE, self.genesis.get("segment_items") or MAX_BUNDLE), self.prover, self.senders, len(self.relays))
        awaited = {issue.body for issue in self.record.lines if issue.state == "issued"}
        pause, carried = MIN_PAUSE, set() if awaited <= self._own else awaited  # an earlier call may have got them in, so that is asked first
        due = 0.0
        while waiting := [issue for issue in self.record.lines if issue.state == "issued" and issue.body in awaited]:
            if time.monotonic() > self.deadline:
                raise Undecided(f"item {waiting[0].body.id} has not ended in time")
            included = {issue.body for issue in self.record.lines if issue.state == "included"}
            if any(parcel.last not in carried and parcel.last not in included for parcel in courier.parcels):
                courier.send_if_due(carried | included, self.deadline)
            time.sleep(max(0, due - time.monotonic()))
            due = time.monotonic() + (pause := min(1.125 * pause, MOST_POLL_PAUSE))
            # A parcel's items travel together, so the others are worth asking about only once an item has ended.
            heads = list(dict.fromkeys([waiting[0].body, *(parcel.last for parcel in courier.parcels if parcel.last not in included)]))
            said = dict(zip(heads, poll(panels, heads, int(min(MOST_POLL_PAUSE, max(0, self.deadline - time.monotonic()))))))
            carried = {body for body, told in said.items() if told.carried}
            if any(issue.body in said and (said[issue.body].ending or said[issue.body].forgotten) for issue in waiting):
                rest = [issue.body for issue in waiting if issue.body not in said]
                said |= zip(rest, poll(panels, rest))
            endings = {issue: end for issue in waiting if issue.body in said and (end := said[issue.body].ending)}
            if endings:
                self.record.add([replace(issue, state="never" if end.state == "never" else "included", height=end.height) for issue, end in endings.items()])
            elif said[waiting[0].body].short:
                raise ValueError(f"{TOO_FEW}: some of the addresses are followers or of another kind, or lead to one node. {REMEDY}")
            elif not self.record.read() and all(issue.body in said and said[issue.body].forgotten for issue in waiting):
                raise Forgotten(f"the nodes have forgotten the fate of item {waiting[0].body.id}, so no other is issued; ask a trusted builder that keeps more batches")
        never = {issue.body for issue in self.record.lines if issue.state == "never"}
        for parcel in courier.parcels:
            if parcel.rejection and parcel.last in never & self._own:
                raise NotPaid(f"item {parcel.last.id} has expired, and another would fare no better: {parcel.rejection}") from parcel.rejection


@contextmanager
def undecided_unless_unpaid(record: Record) -> Iterator[None]:
    """The rule for all errors of a named payment: a failure leaves it undecided, unless its record shows otherwise."""
    try:
        yield
    except Undecided:
        raise
    except Exception as error:
        try:
            record.open()  # a page may have been written, though its write failed
        except Exception as unread:  # noqa: BLE001 - whatever it is, nothing shows the payment to be unpaid
            raise Undecided(f"{error}; and {unread.args[0] if isinstance(unread, Undecided) else repr(unread)}") from error
        # These two leave it to the record to tell which lines are paid.
        doubtful = ("issued",) if isinstance(error, NotPaid | NameTaken) else ("issued", "included")
        if not (issue := next((issue for issue in record.lines if issue.state in doubtful), None)):
            raise
        if isinstance(error, NameTaken):
            raise OpenNameTaken(error.reason, error.line) from error
        raise Undecided(f"item {issue.body.id} is {issue.state}: {error!r}") from error


class OpenNameTaken(NameTaken, Undecided):
    """An item in the record has yet to end."""


def clock_complaint(relay: Node, status: Json, most_slow: float = MAX_LIFE) -> str | None:
    if -MAX_LIFE <= (slow := status["time_ms"] / 1000 - time.time()) <= most_slow:
        return None
    return f"this machine's clock is {abs(slow):.0f} s {'behind' if slow > 0 else 'ahead of'} that of {relay.name}; set it, and try again"
