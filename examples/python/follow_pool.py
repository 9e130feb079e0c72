"""follow_pool.py BUILDERS RECIPIENT

Prints each payment to a recipient once: those that are pending, and then each new one as a builder covers it.
An item that the stream has missed is printed once its batch is final.
"""

import json
import sys
import time
from collections.abc import Callable, Iterable

import tidewater
from tidewater import Node, PoolItem

REPLAY_MS = 240_000  # a builder may replay two minutes, of items that had two minutes to live


class Follower:
    def __init__(self, builders: list[Node], recipient: str) -> None:
        self.builders, self.recipient = builders, tidewater.Payment(target=recipient).target
        self.seen: dict[str, int] = {}  # IDs and their expiries, since an item may come twice
        self.height = 0  # no item of a batch up to this is still to be printed
        self.chain = True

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
                    if not self.chain or (final and self.height >= final.height - 1):  # or else unread batches may have these items
                        self.seen = {item: expiry for item, expiry in self.seen.items() if expiry > (final or event).time_ms - REPLAY_MS}
                case tidewater.Gap():
                    listed = False
            if (began := time.monotonic()) >= next_read:
                listed = listed or self.at_any(self.show_pool)  # the stream is open by now, so no item falls between the two
                if final and final.height > self.height:
                    self.at_any(self.show_included)
                next_read = began + 2 * (time.monotonic() - began)  # a silent builder leaves half of the time for the stream

    def show(self, items: Iterable[tidewater.Body | PoolItem]) -> None:
        for item in items:
            if item.kind == tidewater.Kind.TRANSACTION and item.id not in self.seen:  # a blob's root can match too, and its amount is a length
                self.seen[item.id] = item.expiry_ms
                print(item.id, item.sender, item.amount, item.payload.hex(), flush=True)

    def at_any(self, read: Callable[[Node], None]) -> bool:
        for builder in self.builders:
            try:
                read(builder)
            except tidewater.TidewaterError as error:
                print(error, file=sys.stderr)
                self.builders = [*self.builders[1:], builder]  # it is tried last from now on
            else:
                return True
        return False

    def note_height(self, builder: Node) -> None:
        status = builder.status()
        if not status["ready"]:
            raise tidewater.NoAnswer(f"{builder.name} is not ready")
        self.chain = "chain" in status
        # The checkpoint begins with the last final height. The items of a batch that is only decided are pending, and in no pool.
        self.height = int(status.get("chain", {}).get("checkpoint", "0").partition(":")[0])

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
        self.height = max(above, first["searched"].get("to_height", 0))


if __name__ == "__main__":
    if len(sys.argv) != 3:
        sys.exit(__doc__)
    try:
        Follower([Node(url) for url in sys.argv[1].split(",")], sys.argv[2]).follow()
    except (tidewater.TidewaterError, ValueError) as failure:
        sys.exit(str(failure))
