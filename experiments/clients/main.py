"""main.py [pool | SECONDS]: times the Python client as main.go does Go's."""

import secrets
import statistics
import sys
import time
import timeit
from collections.abc import Callable
from functools import partial

from tidewater import (
    Bodies,
    Bundle,
    CommandProver,
    Gap,
    Node,
    Payment,
    Question,
    Wallet,
    subscribe,
)

RELAY, BUILDER = Node("127.0.0.1:7300"), Node("127.0.0.1:7301")


def median(name: str, times: int, call: Callable[[], object]) -> None:
    took = timeit.repeat(call, repeat=times, number=1)
    print(f"python  {name:32} {1000 * statistics.median(took):8.1f} ms, at worst {1000 * max(took):.1f}")


def prove(count: int) -> list[Bundle]:
    return CommandProver("genesis.json").prove_all([Payment(nonce=nonce, payload=bytes(193)) for nonce in range(count)])


def send(count: int) -> list[Bundle]:
    bundles: list[Bundle] = []
    median(f"prove, {count}", 1, lambda: bundles.extend(prove(count)))
    median(f"final in order, {count}", 1, lambda: Wallet(RELAY).send_in_order(bundles))
    return bundles


def ask_unknown(like: Bundle) -> None:
    RELAY.fates([Question(secrets.token_hex(32), body.expiry_ms) for body in like.bodies])


def follow(seconds: float) -> None:
    lags, end, began = [], time.time() + seconds, time.process_time()
    for event in subscribe(BUILDER):
        assert not isinstance(event, Gap), event
        if time.time() > end:
            break
        if isinstance(event, Bodies):
            lags += [round(1000 * time.time() - event.at_ms)] * len(event.items)
    cores = (time.process_time() - began) / seconds
    lags.sort()
    print(f"python  {len(lags) / seconds:.0f} bodies/s, after {lags[len(lags) // 2]}ms, {lags[len(lags) * 99 // 100]}ms at p99, {lags[-1]}ms at worst, on {cores:.2f} cores")


if sys.argv[1:] == ["pool"]:
    median("pool, 5000", 21, lambda: next(BUILDER.pool()))
    median("pool, an account with no items", 21, lambda: list(BUILDER.pool(sender=secrets.token_hex(32))))
elif sys.argv[1:]:
    follow(float(sys.argv[1]))
else:
    median("fees", 21, RELAY.fees)
    for size in 2, 1000:
        median(f"a bundle replicated, {size}", 1, partial(Wallet(RELAY).submit, prove(size)[0]))
    for bundle in send(1)[0], send(5000)[0]:
        median(f"fates at a builder, {len(bundle.bodies)}", 21, partial(BUILDER.fates, bundle.bodies))
        median(f"unknown fates at a relay, {len(bundle.bodies)}", 7, partial(ask_unknown, bundle))
