"""A builder's stream of bodies."""

import json
import logging
import time
from collections.abc import Iterable, Iterator, Sequence
from typing import Literal

import httpx

from .answers import Alive, Batch, Bodies, Endings, Event, Gap
from .errors import NoAnswer, Problem
from .items import cut
from .node import Filter, Node, nodes_of

FRAMES_TYPE = "application/vnd.tidewater.frames"
MAX_FRAME_BYTES = 64 << 20  # a builder's are a few MiB at most
RECONNECT_S = 0.25
SURE_ACCOUNTS = 100  # fit in a URL. More are posted, which a proxy may turn down before any builder reads it, and so with no Problem

log = logging.getLogger(__name__)


def subscribe(
    builders: str | Node | Sequence[str | Node], only: Filter | None = None, *, cursor: str = "", silence: float = 15.0, heartbeats: bool = False
) -> Iterator[Event]:
    """Yields each item's body as a builder covers it, and the builder's batches, for ever.

    `cursor` is that of the last event handled, or "oldest", or empty to start from now. A stream that breaks, or is silent
    for `silence` seconds, is resumed, at the next builder if need be. Only a `Gap` means a loss, and one comes with
    every change of builder. It raises a `Problem` if every builder rejects the request itself, and `ValueError` if none takes a long filter.
    `heartbeats` adds an `Alive` as soon as a stream is open, and every 5 s. List the pool after the first, and no item falls between the two.
    """
    nodes, query, at, rejections = nodes_of(builders), (only or Filter()).query(), 0, 0
    accounts = len(only.senders) + len(only.recipients) if only else 0
    fits = accounts <= SURE_ACCOUNTS
    form = None if fits else {name: listed for name in ("sender", "recipient") if (listed := query.pop(name))}
    while True:
        heard = False
        try:
            with nodes[at].request("POST" if form else "GET", "/v1/stream/bodies", query | {"cursor": cursor}, data=form, timeout=silence) as answer:
                if answer.headers.get("Content-Type") != FRAMES_TYPE:
                    raise NoAnswer(f"{nodes[at].name} sends no frames, so it is not a builder")
                for frame in _frames(answer.iter_bytes()):
                    cursor, event = _read_frame(frame)
                    heard, rejections, fits = True, 0, True
                    if event or heartbeats:
                        yield event or Alive(cursor)
        except (Problem, NoAnswer) as error:
            rejections = rejections + 1 if not (error.refused if isinstance(error, Problem) else fits) else 0
            if rejections == len(nodes):
                if isinstance(error, Problem):
                    raise
                raise ValueError(f"no builder has taken a filter of {accounts} accounts, and only {SURE_ACCOUNTS} are sure to fit: {error}") from error
            heard = heard and not isinstance(error.__cause__, httpx.TimeoutException)
            log.warning("the stream from %s broke: %s", nodes[at].name, error)
        if not heard:
            at = (at + 1) % len(nodes)
        time.sleep(RECONNECT_S)


def _frames(chunks: Iterable[bytes]) -> Iterator[bytes]:
    """Yields whole frames, without their lengths."""
    held = bytearray()
    for chunk in chunks:
        held += chunk
        while len(held) >= 4:
            end = 4 + int.from_bytes(held[:4])
            if end > MAX_FRAME_BYTES:
                raise ValueError(f"a frame of {end} bytes, at most {MAX_FRAME_BYTES}")
            if len(held) < end:
                break
            yield bytes(held[4:end])
            del held[:end]


def _read_frame(frame: bytes) -> tuple[str, Event | None]:
    """Returns the cursor, and the event unless it is a heartbeat or is newer than this package."""
    middle = 1 + frame[0]
    at = middle + 1 + frame[middle]
    name, cursor = frame[1:middle], frame[middle + 1 : at].decode()
    if name == b"bodies":
        return cursor, Bodies(cursor, int.from_bytes(frame[at : at + 8]), cut(frame, at + 8, len(frame))[0])
    if name in (b"included", b"expired"):
        state: Literal["included", "expired"] = "included" if name == b"included" else "expired"
        return cursor, Endings(cursor, state, int.from_bytes(frame[at : at + 8]), cut(frame, at + 8, len(frame))[0])
    if name in (b"decided", b"batch"):
        said = json.loads(frame[at:])
        return cursor, Batch(cursor, said["height"], said["time_ms"], said["items"], said["final"])
    if name == b"gap":
        said = json.loads(frame[at:])
        return cursor, Gap(cursor, said["reason"], said["missed"])
    return cursor, None
