"""Processes with one key file read the clock in turn, as the commands do. Equal payments of one millisecond would be one item."""

import os
import sys
import time
from collections.abc import Iterator
from contextlib import contextmanager

from .errors import ProverError

if sys.platform != "win32":
    import fcntl

PATIENCE = 10.0  # seconds, as for the commands


@contextmanager
def turn(key_file: str | os.PathLike[str] | None, *, milliseconds: int) -> Iterator[None]:
    """Keeps the file locked until so many milliseconds after the block, which are then this process's alone."""
    if key_file is None or not os.path.isfile(key_file) or not os.access(key_file, os.R_OK):  # the command says what is wrong
        yield
        return
    with open(key_file, "rb") as key:
        give_up = time.monotonic() + PATIENCE
        while not _lock(key.fileno(), take=True):
            if time.monotonic() > give_up:
                raise ProverError(f"other processes have kept {key_file} locked for {PATIENCE:g} s; nothing was signed")
            time.sleep(0.001)
        try:
            yield
            time.sleep(milliseconds / 1000)
        finally:
            _lock(key.fileno(), take=False)  # a child that was forked meanwhile has the file open too


def _lock(descriptor: int, *, take: bool) -> bool:
    """A system with no locks holds nobody up."""
    try:
        if sys.platform != "win32":
            fcntl.flock(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB if take else fcntl.LOCK_UN)
    except OSError as error:
        return not isinstance(error, BlockingIOError)
    return True
