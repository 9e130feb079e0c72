"""A bound on a whole call. HTTPX bounds only each read and write, so a node that trickles its answer could hold a call for ever."""

from collections.abc import Callable
from concurrent.futures import Future, wait
from contextvars import copy_context
from threading import Thread
from typing import TypeVar

T = TypeVar("T")

LEAST_RATE = 10_000  # bytes a second, which is a little under what a relay asks of an upload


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
        waited = 0.0
        while (allowed := self._timeout + self._bytes / LEAST_RATE) > waited:
            if wait([outcome], allowed - waited).done:
                return outcome.result()
            waited = allowed
        self._over = True
        raise TimeoutError(f"after {waited:.1f} s")
