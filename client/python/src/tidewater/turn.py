"""Processes that share a file or folder read the clock in turn, as the commands do. Equal payments with one nonce and millisecond would be one item."""

import os
import random
import struct
import sys
import time
import zlib
from collections import Counter
from collections.abc import Callable, Iterator, Sequence
from contextlib import contextmanager

from .errors import ProverError
from .items import Payment

if sys.platform == "linux":
    import fcntl

PATIENCE = 10.0  # seconds, as for the commands
PER_TURN = 100  # payments. The kernel searches all of a file's locks for each new one.
F_OFD_GETLK, F_OFD_SETLK = 36, 37  # not every build of Python names them
F_RDLCK, F_WRLCK, F_UNLCK = 0, 1, 2
FLOCK = struct.Struct("hhqqi0q")  # kind, whence, start, length, process


def in_turns(shared: str | os.PathLike[str], payments: Sequence[Payment], date: Callable[[Sequence[Payment]], list[Payment]]) -> list[Payment]:
    dated: list[Payment] = []
    for at in range(0, len(payments), PER_TURN):
        with _turn(shared, some := payments[at : at + PER_TURN]):
            dated += date(some)
    return dated


@contextmanager
def _turn(shared: str | os.PathLike[str], payments: Sequence[Payment]) -> Iterator[None]:
    """Locks a byte for each undated payment that states its nonce, until the milliseconds that the block can give them have passed."""
    equal = Counter(_place(payment) for payment in payments if not payment.expiry_ms and payment.nonce is not None)
    if not equal:
        yield
        return
    descriptor = os.open(shared, os.O_RDONLY)
    try:
        give_up = time.monotonic() + PATIENCE
        for place in sorted(equal):
            while not _take(descriptor, place):
                if time.monotonic() > give_up:
                    raise ProverError(f"processes with equal payments have kept {shared} locked for {PATIENCE:g} s; nothing was signed")
                time.sleep(random.SystemRandom().uniform(0, 0.002))
        yield
        time.sleep(max(equal.values()) / 1000)
    finally:
        _lock(descriptor, F_OFD_SETLK, F_UNLCK, 0, length=0)  # a child that was forked meanwhile has the file open too
        os.close(descriptor)


def _place(p: Payment) -> int:
    """The commands choose the same byte."""
    return zlib.crc32(f"{p.nonce} {p.fee} {p.amount} {p.target} {p.payload.hex()}".lower().encode())


def _take(descriptor: int, place: int) -> bool:
    """A file that is only read takes only shared locks, so a signer locks and then looks for rivals. Other kinds of lock hold nobody up."""

    def taken() -> bool:
        return _lock(descriptor, F_OFD_GETLK, F_WRLCK, place) == (F_RDLCK, 1)

    if taken():
        return False
    _lock(descriptor, F_OFD_SETLK, F_RDLCK, place)
    if lost := taken():
        _lock(descriptor, F_OFD_SETLK, F_UNLCK, place)
    return not lost


def _lock(descriptor: int, command: int, kind: int, start: int, *, length: int = 1) -> tuple[int, int] | None:
    """Returns the kind and length that the system answers with, if it has such locks."""
    if sys.platform != "linux":
        return None
    try:
        kind, _, _, length, _ = FLOCK.unpack(fcntl.fcntl(descriptor, command, FLOCK.pack(kind, os.SEEK_SET, start, length, 0)))
    except OSError:
        return None
    return kind, length
