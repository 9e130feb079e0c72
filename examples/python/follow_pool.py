"""follow_pool.py BUILDERS RECIPIENT [--after HEIGHT]

Prints each payment to a recipient once: those that are pending, and then each new one as a builder covers it.
An item that the stream has missed is printed once its batch is final.
It begins after the last final batch of the first builder that it reaches, and says so. With --after it begins after that batch, however late it gets through.
"""

import argparse
import json
import sys
import time
from collections.abc import Callable, Iterable, Iterator
from typing import Any

import tidewater
from tidewater import Node, PoolItem

REPLAY_MS = 240_000  # a builder may replay two minutes, of items that had two minutes to live
LAG_MS = 10_000  # by which one builder may get an item later than another


class Follower:
    def __init__(self, builders: list[Node], recipient: str, after: int | None = None) -> None:
        self.builders, self.recipient = builders, tidewater.Payment(target=recipient).target
        self.seen: dict[str, int] = {}  # IDs and their expiries, since an item may come twice
        self.height = 0  # no item of a batch up to this is still to be printed
        self.after, self.chain = after, True
        # With no chain each builder seals batches of its own, and none is final. So after a gap, every builder's batches are read.
        self.unread: list[Node] = []
        self.whole_ms = 0  # no item that was sealed by this time is still to be printed

    def follow(self) -> None:
        while not self.at_any(self.note_height):
            time.sleep(1)
        final: tidewater.Batch | None = None
        listed, next_read = False, 0.0
        for event in tidewater.subscribe(self.builders, tidewater.Filter(recipients=[self.recipient]), heartbeats=True):
            match event:
                case tidewater.Bodies():
                    self.show(event.items)
                case tidewater.Batch():
                    final = event if event.final else final
                    if (final and self.height >= final.height - 1) if self.chain else not self.unread:  # or else unread batches may have these items
                        self.whole_ms = max(self.whole_ms, event.time_ms - LAG_MS)
                        self.seen = {item: expiry for item, expiry in self.seen.items() if expiry > (final or event).time_ms - REPLAY_MS}
                case tidewater.Gap():
                    listed, self.unread = False, [] if self.chain else list(self.builders)
            if (began := time.monotonic()) >= next_read:
                listed = listed or self.at_any(self.show_pool)  # the stream is open by now, so no item falls between the two
                if (final and final.height > self.height) or self.after is not None:
                    self.at_any(self.show_included)
                if listed:  # what had left the pool by then is in a batch
                    self.unread = [builder for builder in self.unread if not succeeds(self.show_sealed, builder)]
                next_read = began + 2 * (time.monotonic() - began)  # a silent builder leaves half of the time for the stream

    def show(self, items: Iterable[tidewater.Body | PoolItem]) -> None:
        for item in items:
            if item.kind == tidewater.Kind.TRANSACTION and item.id not in self.seen:  # a blob's root can match too, and its amount is a length
                self.seen[item.id] = item.expiry_ms
                print(item.id, item.sender, item.amount, item.payload.hex(), flush=True)

    def at_any(self, read: Callable[[Node], None]) -> bool:
        for builder in self.builders:
            if succeeds(read, builder):
                return True
            self.builders = [*self.builders[1:], builder]  # it is tried last from now on
        return False

    def note_height(self, builder: Node) -> None:
        status = builder.status()
        if not status["ready"]:
            raise tidewater.NoAnswer(f"{builder.name} is not ready")
        self.chain = "chain" in status
        # The checkpoint begins with the last final height. The items of a batch that is only decided are pending, and in no pool.
        final = int(status.get("chain", {}).get("checkpoint", "0").partition(":")[0])
        self.height = final if self.after is None else self.after
        if self.chain and self.height > final:  # it would follow the stream, but read no batch to fill a gap
            raise tidewater.NoAnswer(f"--after: waiting for batch {self.height}, since the last final batch at {builder.name} is {final}")
        if self.chain:
            print(f"beginning after batch {self.height}; for earlier payments, give --after HEIGHT", file=sys.stderr)
        elif self.after is None:
            self.whole_ms, self.unread = status["time_ms"], list(self.builders)  # the time until the stream is open is a gap too
            print(f"beginning with what is pending at {self.whole_ms} ms, since this network has no chain", file=sys.stderr)
        else:
            raise ValueError("--after: this network has no chain, so a height names another batch at each builder")

    def show_pool(self, builder: Node) -> None:
        self.show(builder.pool(recipient=self.recipient))

    def show_included(self, builder: Node) -> None:
        above, stories, query = self.height, [], {"recipient": self.recipient, "limit": 20}
        first = page = json.loads(builder.call("GET", "/v1/items", query))
        while True:  # the newest come first
            stories += (newer := [story for story in page["items"] if story["height"] > above])
            if len(newer) < len(page["items"]) or not page.get("next"):
                break
            page = json.loads(builder.call("GET", "/v1/items", query | {"cursor": page["next"]}))
        if (oldest := page["searched"].get("from_height", 0)) > above + 1:
            print(f"{builder.name} lacks batches {above + 1} to {oldest - 1}, whose items may not have been printed", file=sys.stderr)
        self.show(PoolItem.of(story | story["item"]) for story in reversed(stories))
        self.height, self.after = max(above, first["searched"].get("to_height", 0)), None

    def show_sealed(self, builder: Node) -> None:
        batches = list(pages(builder, "/v1/batches", "batches"))
        if batches and batches[0]["height"] > 1 and batches[0]["time_ms"] > self.whole_ms:
            print(f"{builder.name} lacks its batches before {batches[0]['height']}, whose items may not have been printed", file=sys.stderr)
        for batch in batches:
            if batch["items"] and batch["time_ms"] > self.whole_ms:
                entries = pages(builder, f"/v1/batches/{batch['height']}/items", "items")
                self.show(PoolItem.of(entry | entry["item"]) for entry in entries if entry["item"]["target"] == self.recipient)


def pages(builder: Node, path: str, field: str) -> Iterator[dict[str, Any]]:
    page: dict[str, Any] = {"next": 0}
    while "next" in page:
        page = json.loads(builder.call("GET", path, {"from": page["next"]}))
        yield from page[field]


def succeeds(read: Callable[[Node], None], builder: Node) -> bool:
    try:
        read(builder)
    except tidewater.TidewaterError as error:
        print(error, file=sys.stderr)
        return False
    return True


if __name__ == "__main__":
    parser = argparse.ArgumentParser(usage=__doc__)
    parser.add_argument("builders")
    parser.add_argument("recipient")
    parser.add_argument("--after", type=int)
    args = parser.parse_args()
    if (args.after or 0) < 0:
        parser.error("--after: want a height of 0 or more")
    try:
        Follower([Node(url) for url in args.builders.split(",")], args.recipient, args.after).follow()
    except (tidewater.TidewaterError, ValueError) as failure:
        sys.exit(str(failure))
