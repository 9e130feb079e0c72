"""What builders seal and prove."""

from collections import Counter

from record import NEVER
from spec.codec import Invalid
from spec.files import verify_coverage

from .facts import EVENT_LAG, SLACK, TICK, Miss, group


def sealing(j):
    """Promises 1 to 4, and 6."""
    for a, why in j.bad_files:
        yield Miss(1, "a file does not verify", f"{j.where(a)}: {why}")
    batches = list(j.batches.values()) + [batch for _, batch in j.own]
    j.seen.update({1: len(batches), 2: len(j.covered), 3: len(batches), 4: len(j.included), 6: len(j.own)})
    for item in ({item for batch in batches for item in batch.entries} | {item for item, _ in j.covered}) - j.sent.keys() - getattr(j.r, "offered", set()):
        yield Miss(2, "an item that was never sent with a good proof", item[:12])
    for e in j.r.events:
        for item in e.data if e.kind == "covered" else ():
            if item in j.sent and (expiry := j.sent[item][0].expiry) <= e.dated:
                yield Miss(2, "an expired item is announced", f"{item[:12]} expired at {j.t(expiry)}, and {j.name(e.node)} announced it at {j.t(e.dated)}")
    for key, batch in j.batches.items():
        for item in batch.included:
            if item in j.sent and j.sent[item][0].expiry + 2 * TICK < (first := min(s.sent for s in j.sent[item])):
                yield Miss(2, "an item that had expired before it was sent", f"{item[:12]} expired at {j.t(j.sent[item][0].expiry)}, was sent at {j.t(first)}, and is in batch {key[0]}")
        latest = max((j.sent[item][0].sent for item in batch.entries if len(j.sent.get(item, ())) == 1), default=0)
        if not latest - 2 * TICK <= batch.time <= j.heard[key] + 2 * TICK:
            yield Miss(3, "a wrong time", f"batch {batch.height} says {j.t(batch.time)}")
    for a, batch in j.own:
        if a.what == "seal" and not a.sent - 2 * TICK <= batch.time <= a.answered + 2 * TICK:
            yield Miss(3, "a wrong time", f"a seal of {j.where(a)} says {j.t(batch.time)}")
    for item, n in Counter(item for key, batch in j.batches.items() if key in j.stands for item in batch.included).items():
        if n > 1:
            yield Miss(4, "included twice", item[:12])
    for item, keys in group(((i, key) for key, batch in j.batches.items() for i in batch.included), lambda pair: pair[0]).items():
        if len(keys) > 1 and any(key not in j.stands for _, key in keys):
            yield Miss(4, "in a replaced final batch, and in another", f"{item[:12]} at heights {[key[0] for _, key in keys]}")
    last = {}
    for a, batch in sorted({batch.time * 100 + a.node: (a, batch) for a, batch in j.own}.values(), key=lambda pair: pair[1].time):
        for item in batch.included:
            if (a.node, item) in last and not j.forgot(a.node, last[a.node, item], batch.time):
                yield Miss(6, "sealed twice", f"{item[:12]} by {j.name(a.node)} at {j.t(last[a.node, item])} and {j.t(batch.time)}")
            last[a.node, item] = batch.time


def proofs(j):
    """Promise 5."""
    for a in j.asks["proof"]:
        life, s = j.life(a.node, a.answered), j.sent[a.key][0]
        if not any(life.start < at < a.sent for at in j.covered[a.key, a.node]):
            continue
        j.seen[5] += 1
        if a.status == 200 and a.said:
            try:
                verify_coverage(j.domain, j.r.files[a.said], bytes.fromhex(a.key))
            except Invalid as why:
                yield Miss(5, "a proof does not verify", f"{a.key[:12]}, {j.where(a)}: {why}")
        elif a.status == 404 and a.answered + SLACK < min(s.expiry, j.settled.get(a.key, (0, NEVER))[1]) and a.answered + EVENT_LAG < j.heard.get(j.settled.get(a.key), NEVER):
            if any(s.sent < j.heard[key] and min(key[1], j.heard[key]) < a.answered and j.may_have(key, a.key, life) for key in j.unseen):
                j.seen["404s for proofs of items in batches that were decided and never served"] += 1
            else:
                yield Miss(5, f"404 {j.state_of(a.node, a.sent)}", f"{a.key[:12]}, {j.where(a)}, with {s.expiry - a.answered:.0f} ms to live")
