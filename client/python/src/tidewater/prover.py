"""Signing and proving, which the `tidewater` binary does, here or on another machine."""

import json
import logging
import math
import os
import subprocess
import time
from abc import ABC, abstractmethod
from collections.abc import Callable, Sequence
from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace
from datetime import UTC, datetime, timedelta
from functools import partial
from hashlib import sha256

from .answers import Json
from .distinct import Dater, Nonces, check_distinct
from .errors import ProverError, TidewaterError
from .failover import MAX_PAUSE
from .items import (
    DEFAULT_LIFETIME,
    MAX_BUNDLE,
    Bundle,
    Kind,
    Payment,
    check_recipient,
    encode,
    hash_text,
)
from .node import Node, nodes_of
from .orders import (
    MAX_TERM,
    MIN_TERM,
    ORDER_CONTEXT,
    Order,
    Outcome,
    Payer,
    outcomes_of,
)
from .pace import GRACE, time_left
from .turn import in_turns

Path = str | os.PathLike[str]
SIGNING_CONTEXT = b"tidewater/item"
DATER, NONCES = Dater(), Nonces()  # one for all provers, since several may have the same key
AT_ONCE = 32  # requests to a service
HANDED_OVER = 2000  # orders, which is half of what a service holds
ORDER_HOLD = 20  # seconds for which a service holds a question about an order

log = logging.getLogger(__name__)


class Prover(ABC):
    """Turns payments into bundles. Threads may share one."""

    keeps_key = True
    """Whether all its items have one sender."""
    key_file: Path | None = None
    """That sender's, if it has one."""

    def prove(self, *payments: Payment, lifetime: float = DEFAULT_LIFETIME) -> Bundle:
        """Signs 1 to 1,000 payments, and puts them under one proof. Those with no expiry live for `lifetime` seconds, 120 at most.

        Those with no nonce get random ones, which rise within a process, so a batch keeps them in the order in which they were proven.
        Equal payments become different items. If they state both nonce and expiry they can't, which raises `ValueError`.
        """
        if not 1 <= len(payments) <= MAX_BUNDLE:
            raise ValueError(f"a bundle has 1 to {MAX_BUNDLE} items, and not {len(payments)}; prove_all makes several")
        check_distinct(dated := self.complete(payments, lifetime))
        return Bundle.from_bytes(self._prove(dated), len(payments))

    def prove_all(self, payments: Sequence[Payment], *, per_bundle: int = MAX_BUNDLE, lifetime: float = DEFAULT_LIFETIME) -> list[Bundle]:
        """Proves any number, in order. The first bundle ages while the others are folded, which takes 6 ms of a core for each item.

        A network that is rated under 200 items a second may need a smaller `per_bundle`, which its `oversized` error gives.
        """
        if per_bundle < 1:
            raise ValueError(f"per_bundle: want 1 to {MAX_BUNDLE}, got {per_bundle}")
        check_distinct(payment if payment.expiry_ms and payment.nonce is not None else position for position, payment in enumerate(payments))
        return [self.prove(*payments[at : at + per_bundle], lifetime=lifetime) for at in range(0, len(payments), per_bundle)]

    def complete(self, payments: Sequence[Payment], lifetime: float) -> list[Payment]:
        """Gives payments the nonces and expiries that they lack, and signs nothing."""
        return DATER.date(NONCES.fill(payments), lifetime)

    def sign_orders(self, *payments: Payment, deadline: timedelta) -> list[Order]:
        """Signs each payment once, for `Wallet.pay` to pay within `deadline` from now. It needs no network."""
        if not MIN_TERM <= deadline.total_seconds() <= MAX_TERM:
            raise ValueError(f"a deadline of {deadline}, want {MIN_TERM} s to 7 days")
        if not payments or not self.keeps_key or any(payment.expiry_ms for payment in payments):
            raise ValueError("an order needs a prover with a key, and a payment with no expiry")
        check_distinct(position if payment.nonce is None else payment for position, payment in enumerate(payments))
        for payment in payments:
            check_recipient(payment)
        return self._sign_orders(list(payments), deadline // timedelta(milliseconds=1))

    def _sign_orders(self, payments: list[Payment], deadline_ms: int) -> list[Order]:
        raise ProverError("this prover signs no orders")

    def pay_orders(self, orders: Sequence[Order], payer: Payer) -> list[Outcome]:
        """Does the work of `Wallet.pay_orders`."""
        raise ProverError("this prover pays no orders")

    @abstractmethod
    def _prove(self, payments: list[Payment]) -> bytes:
        """Returns the encoded items, and then their proof."""


class CommandProver(Prover):
    """Runs `tidewater`. `sender` is a file from `tidewater keygen sender`, and `signer` a command that signs in its place; with neither, each bundle has a new key.

    `socket` is that of the network's prover, if that is not the stand-in.
    """

    def __init__(self, genesis: Path, sender: Path | None = None, *, program: Path = "tidewater", signer: str | None = None, socket: Path | None = None) -> None:
        self._program, self._genesis = program, genesis
        self._key_flags = _flags(sender=sender, signer=signer)
        self._prover_flags = _flags(prover_socket=socket)
        self.key_file, self.keeps_key = sender, bool(self._key_flags)

    def complete(self, payments: Sequence[Payment], lifetime: float) -> list[Payment]:
        if self.key_file is None or not os.path.isfile(self.key_file) or not os.access(self.key_file, os.R_OK):  # the command says what is wrong
            return super().complete(payments, lifetime)
        return in_turns(self.key_file, payments, partial(super().complete, lifetime=lifetime))

    def _prove(self, payments: list[Payment]) -> bytes:
        return self._output(["prove", "--bundle", *self._key_flags, *self._prover_flags], payments)

    def _sign_orders(self, payments: list[Payment], deadline_ms: int) -> list[Order]:
        return Order.parse(self._output(["sign", "--stdin", f"--deadline={deadline_ms}ms", *self._key_flags], payments))

    def pay_orders(self, orders: Sequence[Order], payer: Payer) -> list[Outcome]:
        unsent = datetime.fromtimestamp(payer.unsent_until_ms / 1000, UTC).isoformat() if payer.unsent_until_ms else None
        timeout = f"{max(0, payer.timeout):f}s" if math.isfinite(payer.timeout) else None
        flags = _flags(signed="-", records=payer.records, ack=payer.ack, unsent_until=unsent, timeout=timeout)
        for flag, nodes in ("relay", payer.relays), ("builder", payer.builders), ("trust", payer.trusted):
            flags += [f"--{flag}={node.url.replace(',', '%2C')}" for node in nodes]
        run = self._run(["submit", *flags, *self._prover_flags], "".join(order.line() for order in orders))
        told = [Outcome.of(json.loads(line)) for line in run.stdout.split(b"\n")[:-1]]  # a kill may cut the last line
        complaints = run.stderr.decode(errors="replace").strip()
        if complaints:
            log.warning("%s", complaints)
        return outcomes_of(orders, told, f"the command ended with status {run.returncode}: {complaints[-1000:]}")

    def _output(self, arguments: list[str], payments: list[Payment]) -> bytes:
        lines = (
            json.dumps({"blob": p.kind == Kind.BLOB_ROOT, "target": p.target, "amount": p.amount, "fee": p.fee, "payload": p.payload.hex()}
                       | ({} if p.nonce is None else {"nonce": p.nonce}) | ({"expiry_ms": p.expiry_ms} if p.expiry_ms else {}))
            for p in payments
        )  # fmt: skip
        if (run := self._run(arguments, "\n".join(lines))).returncode:
            raise ProverError(run.stderr.decode(errors="replace").strip())
        return run.stdout

    def _run(self, arguments: list[str], lines: str) -> subprocess.CompletedProcess[bytes]:
        most = max(GRACE, left) if math.isfinite(left := time_left()) else None
        try:
            return subprocess.run([self._program, *arguments, "--genesis", self._genesis], input=lines.encode(), capture_output=True, check=False, timeout=most)
        except subprocess.TimeoutExpired as error:
            raise ProverError("the signer or the prover has not answered in time") from error
        except OSError as error:
            raise ProverError(f"{error}; put tidewater on the PATH, or pass its path as program") from error


def _flags(**values: Path | None) -> list[str]:
    return [f"--{name.replace('_', '-')}={os.fspath(value)}" for name, value in values.items() if value is not None]


class ServiceProver(Prover):
    """Signs with your own key, and has `tidewater prove --serve` make the proof. The service sees no secret, but for the orders that it is given to pay.

    `network` is the network's ID, from a source that you trust. `sign` takes a message and a context string, in the scheme that the
    network's prover checks, which for the stand-in is ML-DSA-44. Give `sender` if in that scheme it is not the key's SHA-256.
    To pay orders that were signed elsewhere, give only `service`.
    """

    def __init__(
        self,
        service: str | Node,
        network: str = "",
        public_key: bytes = b"",
        sign: Callable[[bytes, bytes], bytes] | None = None,
        *,
        timeout: float = 60.0,
        sender: str | None = None,
    ) -> None:
        self._service, self._network, self._timeout = nodes_of(service)[0], bytes.fromhex(network), timeout
        if sign and not (network and public_key):
            raise ValueError("to sign, a prover needs the network's ID and the public key too")
        self._public_key, self._sign, self.keeps_key = public_key, sign or _no_key, bool(sign)
        self.sender = sha256(public_key).hexdigest() if sender is None else hash_text(sender)

    def _prove(self, payments: list[Payment]) -> bytes:
        bodies = [encode(payment, self._network.hex(), self.sender) for payment in payments]
        signatures = [self._sign(body, SIGNING_CONTEXT) for body in bodies]
        if len(set(map(len, signatures))) > 1:
            raise ProverError("a bundle's signatures must have one length, so pad them")
        signed = b"".join(body + self._public_key + signature for body, signature in zip(bodies, signatures))
        try:
            proven = self._service.call("POST", "/bundle", _sizes(self._public_key, signatures[0]), content=signed, timeout=self._timeout)
        except TidewaterError as error:
            raise ProverError(str(error)) from error
        if not proven.startswith(b"".join(bodies)):
            raise ProverError(f"{self._service.name} answered with other items")
        return proven

    def _sign_orders(self, payments: list[Payment], deadline_ms: int) -> list[Order]:
        lasts = (encode(payment, self._network.hex(), self.sender) for payment in self.complete(payments, deadline_ms / 1000))
        unsigned = (Order(last, last.expiry_ms - deadline_ms, self._public_key, b"") for last in lasts)
        return [replace(order, signature=self._sign(order.message, ORDER_CONTEXT)) for order in unsigned]

    def pay_orders(self, orders: Sequence[Order], payer: Payer) -> list[Outcome]:
        """The service uses its own relays and records. It goes on paying after the time is up."""
        deadline, told = time.monotonic() + payer.timeout, {order: Outcome(order.id, "undecided") for order in orders}
        taken: set[Order] = set()

        def ask(order: Order, wait: int = 0) -> None:
            outcome = self._ask(order, payer, "GET" if told[order].state == "pending" else "POST", wait)
            if outcome.state == "pending":
                taken.add(order)
            elif outcome.state == "invalid" and order in taken:  # the service may have sent it before its settings were changed
                log.warning("order %s: %s", order.id, outcome.detail)
                outcome = replace(outcome, state="undecided", setup=True)
            told[order] = outcome

        def unended() -> list[Order]:
            return [order for order in orders if told[order].state in ("pending", "undecided") and not told[order].setup][:HANDED_OVER]

        with ThreadPoolExecutor(AT_ONCE) as pool:
            while some := unended():
                due = time.monotonic() + MAX_PAUSE
                list(pool.map(ask, some))  # it has many before any is waited for, so that they share bundles
                if (left := deadline - time.monotonic()) <= 0:
                    break
                if pending := [order for order in some if told[order].state == "pending"]:
                    ask(pending[-1], int(min(left, ORDER_HOLD)))
                if unended() == some:
                    time.sleep(max(0, min(due, deadline) - time.monotonic()))
        return [replace(outcome, state="undecided", detail="the service is still paying it") if outcome.state == "pending" else outcome for outcome in told.values()]

    def _ask(self, order: Order, payer: Payer, method: str, wait: int) -> Outcome:
        query: Json = {"wait": str(wait)}  # a number would be left out if it is 0
        path, content = f"/orders/{order.id}", b""
        if method == "POST":
            path, content = "/pay", order.last + order.key + order.signature
            query |= {"start_ms": order.start_ms, "unsent_until_ms": payer.unsent_until_ms or 0} | _sizes(order.key, order.signature)
        try:
            outcome = Outcome.of(json.loads(self._service.call(method, path, query, content=content, timeout=self._timeout + wait)))
        except (TidewaterError, ValueError, LookupError, TypeError) as error:
            log.warning("order %s: %s", order.id, error)
            return Outcome(order.id, "undecided", detail=str(error))
        return outcome if outcome.order == order.id else Outcome(order.id, "undecided", detail=f"{self._service.name} told of another order")


def _no_key(_message: bytes, _context: bytes) -> bytes:
    raise ValueError("this prover has no key, and only pays orders")


def _sizes(key: bytes, signature: bytes) -> dict[str, int]:
    return {"key_bytes": len(key), "signature_bytes": len(signature)}
