"""follow_pool.py BUILDERS RECIPIENT

Prints each item to a recipient once: those that are pending, and then each new one as a builder covers it.
"""

import sys
from collections.abc import Iterable

import tidewater

urls, recipient = sys.argv[1:]
builders = [tidewater.Node(url) for url in urls.split(",")]
seen: dict[str, int] = {}  # IDs and their expiries, since an item may come twice


def show(items: Iterable[tidewater.Body | tidewater.PoolItem]) -> None:
    for item in items:
        if item.id not in seen:
            seen[item.id] = item.expiry_ms
            print(item.id, item.sender, item.amount, item.payload.hex(), flush=True)


def show_pool(builder: tidewater.Node) -> bool:
    try:
        show(builder.pool(recipient=recipient))
    except tidewater.TidewaterError as error:
        print(error, file=sys.stderr)
        return False
    return True


listed = False
for event in tidewater.subscribe(builders, tidewater.Filter(recipients=[recipient])):
    match event:
        case tidewater.Bodies():
            show(event.items)
        case tidewater.Batch():
            seen = {item: expiry for item, expiry in seen.items() if expiry > event.time_ms - 120_000}  # a builder may replay two minutes
        case tidewater.Gap():
            listed = False
    listed = listed or any(map(show_pool, builders))  # the stream is open by now, so no item falls between the two
