"""Signing and proving, which the `tidewater` binary does, here or on another machine."""

import json
import os
import subprocess
from abc import ABC, abstractmethod
from collections.abc import Callable, Sequence
from functools import partial
from hashlib import sha256

from .distinct import Dater, Nonces, check_distinct
from .errors import ProverError, TidewaterError
from .items import DEFAULT_LIFETIME, MAX_BUNDLE, Bundle, Kind, Payment, encode
from .node import Node, nodes_of
from .turn import in_turns

Path = str | os.PathLike[str]
SIGNING_CONTEXT = b"tidewater/item"
DATER, NONCES = Dater(), Nonces()  # one for all provers, since several may have the same key


class Prover(ABC):
    """Turns payments into bundles. Threads may share one."""

    keeps_key = True
    """Whether all its items have one sender."""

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

    @abstractmethod
    def _prove(self, payments: list[Payment]) -> bytes:
        """Returns the encoded items, and then their proof."""


class CommandProver(Prover):
    """Runs `tidewater prove`. `sender` is a file from `tidewater keygen sender`; without one, each bundle has a new key."""

    def __init__(self, genesis: Path, sender: Path | None = None, *, program: Path = "tidewater") -> None:
        self._command = [program, "prove", "--bundle", "--genesis", genesis, *(["--sender", sender] if sender is not None else [])]
        self._sender, self.keeps_key = sender, sender is not None

    def complete(self, payments: Sequence[Payment], lifetime: float) -> list[Payment]:
        if self._sender is None or not os.path.isfile(self._sender) or not os.access(self._sender, os.R_OK):  # the command says what is wrong
            return super().complete(payments, lifetime)
        return in_turns(self._sender, payments, partial(super().complete, lifetime=lifetime))

    def _prove(self, payments: list[Payment]) -> bytes:
        lines = (
            json.dumps({"blob": p.kind == Kind.BLOB_ROOT, "target": p.target, "amount": p.amount, "fee": p.fee,
                        "nonce": p.nonce, "payload": p.payload.hex(), "expiry_ms": p.expiry_ms})
            for p in payments
        )  # fmt: skip
        try:
            return subprocess.run(self._command, input="\n".join(lines).encode(), capture_output=True, check=True).stdout
        except subprocess.CalledProcessError as error:
            raise ProverError(error.stderr.decode(errors="replace").strip()) from error
        except OSError as error:
            raise ProverError(f"{error}; put tidewater on the PATH, or pass its path as program") from error


class ServiceProver(Prover):
    """Signs with your own ML-DSA-44 key, and has `tidewater prove --serve` make the proof. The service sees no secret.

    `network` is the network's ID, from a source that you trust. `sign` takes a message and a context string.
    """

    def __init__(self, service: str | Node, network: str, public_key: bytes, sign: Callable[[bytes, bytes], bytes], *, timeout: float = 60.0) -> None:
        self._service, self._network, self._timeout = nodes_of(service)[0], bytes.fromhex(network), timeout
        self._public_key, self._sign = public_key, sign
        self.sender = sha256(public_key).hexdigest()

    def _prove(self, payments: list[Payment]) -> bytes:
        bodies = [encode(payment, self._network.hex(), self.sender) for payment in payments]
        signed = b"".join(body + self._public_key + self._sign(body, SIGNING_CONTEXT) for body in bodies)
        try:
            proven = self._service.call("POST", "/bundle", content=signed, timeout=self._timeout)
        except TidewaterError as error:
            raise ProverError(str(error)) from error
        if not proven.startswith(b"".join(bodies)):
            raise ProverError(f"{self._service.name} answered with other items")
        return proven
