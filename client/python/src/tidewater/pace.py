"""A bound on a whole call. HTTPX bounds only each read and write, so a node that trickles its answer could hold a call for ever."""

import math
import time
from collections.abc import Callable, Iterator
from concurrent.futures import Future, wait
from contextlib import contextmanager
from contextvars import ContextVar, copy_context
from threading import Thread
from typing import TypeVar

T = TypeVar("T")

LEAST_RATE = 10_000  # bytes a second, which is a little under what a relay asks of an upload
GRACE = 5.0  # seconds that a call still gets at its caller's deadline, so that a short timeout leaves one try

_deadline = ContextVar("deadline", default=math.inf)


@contextmanager
def until(deadline: float) -> Iterator[None]:
    """No call within the block earns time past the deadline, by `time.monotonic`."""
    token = _deadline.set(min(deadline, _deadline.get()))
    try:
        yield
    finally:
        _deadline.reset(token)


def time_left() -> float:
    return _deadline.get() - time.monotonic()


class Pace:
    """Gives one call a time, and more for each byte that it moves."""

    def __init__(self, timeout: float) -> None:
        self._timeout, self._bytes, self._over = timeout, 0, False
        self._begun: Future[None] = Future()

    def begin(self) -> None:
        """The wait for a connection of the pool is over. That wait doesn't count."""
        if not self._begun.done():
            self._begun.set_result(None)

    def moved(self, size: int) -> None:
        if self._over:
            raise TimeoutError
        self._bytes += size

    def run(self, call: Callable[[], T]) -> T:
        """Raises `TimeoutError` once the call is behind. A read can't be interrupted, so the call has a thread, which ends at its next `moved`."""
        outcome: Future[T] = Future()

        def work() -> None:
            try:
                outcome.set_result(call())
            except BaseException as error:  # noqa: BLE001 - it is raised again in the caller's thread
                outcome.set_exception(error)
            self.begin()

        Thread(target=copy_context().run, args=[work], daemon=True).start()
        self._begun.result()
        waited, most = 0.0, max(min(self._timeout, GRACE), time_left())
        while (allowed := min(most, self._timeout + self._bytes / LEAST_RATE)) > waited:
            if wait([outcome], allowed - waited).done:
                return outcome.result()
            waited = allowed
        self._over = True
        raise TimeoutError(f"after {waited:.1f} s")
