"""A builder's stream of bodies."""

import json
import logging
import time
from collections.abc import Iterable, Iterator, Sequence

from .answers import Batch, Bodies, Event, Gap
from .errors import NoAnswer, Problem
from .items import cut
from .node import Filter, Node, nodes_of

FRAMES_TYPE = "application/vnd.tidewater.frames"
MAX_FRAME_BYTES = 64 << 20  # a builder's are a few MiB at most
RECONNECT_S = 0.25

log = logging.getLogger(__name__)


def subscribe(
    builders: str | Node | Sequence[str | Node], only: Filter | None = None, *, cursor: str = "", silence: float = 15.0
) -> Iterator[Event]:
    """Yields each item's body as a builder covers it, and the builder's batches, for ever.

    `cursor` is that of the last event handled, or "oldest", or empty to start from now. A stream that breaks, or is silent
    for `silence` seconds, is resumed, at the next builder if need be. Only a `Gap` means a loss, and one comes with
    every change of builder. It raises a `Problem` if every builder rejects the request itself.
    """
    nodes, query, at, rejections = nodes_of(builders), (only or Filter()).query(), 0, 0
    while True:
        heard = False
        try:
            with nodes[at].request("GET", "/v1/stream/bodies", query | {"cursor": cursor}, timeout=silence) as answer:
                if answer.headers.get("Content-Type") != FRAMES_TYPE:
                    raise NoAnswer(f"{nodes[at].name} sends no frames, so it is not a builder")
                for frame in _frames(answer.iter_bytes()):
                    cursor, event = _read_frame(frame)
                    heard, rejections = True, 0
                    if event:
                        yield event
        except (Problem, NoAnswer) as error:
            rejections = rejections + 1 if isinstance(error, Problem) and not error.refused else 0
            if rejections == len(nodes):
                raise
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
    if name in (b"decided", b"batch"):
        said = json.loads(frame[at:])
        return cursor, Batch(cursor, said["height"], said["time_ms"], said["items"], said["final"])
    if name == b"gap":
        said = json.loads(frame[at:])
        return cursor, Gap(cursor, said["reason"], said["missed"])
    return cursor, None
