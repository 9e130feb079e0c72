"""The order in which items reach the chain: those of one relay, those of one bundle, and those that name another."""

from collections.abc import Iterator
from itertools import pairwise
from typing import Any

from checks.facts import REFUSALS
from record import NEVER

from .facts import SIX, SLACK, TICK, Facts, Miss, group


def of_a_relay(j: Facts) -> Iterator[Miss]:
    """Promise 75."""
    for taken in group(filter(lambda s: s.id in j.included, j.taken.values()), lambda s: s.node).values():
        batches = group(sorted(taken, key=lambda s: s.answered), lambda s: j.included[s.id])
        for second in filter(lambda s: has_one_copy(j, s), taken):
            j.seen[75] += 1
            later = (s for key, batch in batches.items() if key > j.included[second.id] and batch[0].answered < second.sent for s in batch)
            if first := next((s for s in later if s.answered < second.sent and _is_owed_the_lead(j, s, second)), None):
                yield Miss(75, "an item overtakes", f"{j.where(second)}: in {j.included[second.id]}, before that of {j.t(first.sent)}, in {j.included[first.id]}")


def of_a_bundle(j: Facts) -> Iterator[Miss]:
    """Promise 78."""
    for b in j.r.bundles:
        ids = [item for item in b.ids if item in j.included and (b.relay, item) in j.taken and b.taken]
        for first, second in pairwise(ids):
            j.seen[78] += 1
            if j.included[first] > j.included[second] and has_one_copy(j, j.taken[b.relay, second]) and not _gave_way(j, first, b.sent):
                yield Miss(78, "an item overtakes one of its bundle", f"{j.name(b.relay)} at {j.t(b.sent)}: in {j.included[second]}, before {j.included[first]}")


def of_a_chain(j: Facts) -> Iterator[Miss]:
    """Promises 72 and 79. Each row is a submission with after=, and its `first` is the answer by which a relay took the item that it names."""
    for b in getattr(j.r, "chained", ()):
        a, code, what = b.first, b.said.get("code"), f"{j.where(b)}: {b.status} {b.said.get('code', '')}, after the item of {j.where(b.first)}"
        j.seen[79] += 1
        for item in filter(j.included.__contains__, b.ids * b.taken):
            j.seen[72] += 1
            if j.included[item] < j.included.get(a.ids[-1], (0 if a.expiry <= max(j.chain.values()) else NEVER, 0)):
                yield Miss(72, "it overtakes the item that it names", what)
        refused = (REFUSALS | {"out_of_order": 429}).get(code) == b.status and b.retry_after.isdigit()
        aged = code == "expires_too_soon" and b.expiry - b.answered - SLACK < SIX
        if b.status and not (b.succeeded or refused or aged or code == "order_broken"):
            yield Miss(79, "no refusal", what)
        if code == "order_broken" and (a.ids[-1] in j.included or b.answered + 2 * TICK < a.expiry):
            yield Miss(79, "a false `order_broken`", what)
        just_told = a.replicated and a.new and a.node == b.node and b.answered + SLACK < a.expiry
        if code == "out_of_order" and just_told and j.life(a.node, a.sent) is j.life(b.node, b.answered):
            yield Miss(79, "refused by the relay that said `replicated`", what)


def has_one_copy(j: Facts, s: Any) -> bool:
    """Whether it was sent once, to a relay that kept its disk until the item was in a batch."""
    return len(j.sent[s.id]) == 1 and not j.lost_with_its_disk(s, j.heard[j.included[s.id]])


def _is_owed_the_lead(j: Facts, first: Any, second: Any) -> bool:
    resent = any(s is not first and s.node == first.node and s.sent < first.answered for s in j.sent[first.id])
    if first.replicated and not resent and j.life(first.node, first.sent) is j.life(second.node, second.answered):
        return not _gave_way(j, first.id, first.sent)
    key = j.included[second.id]
    trouble = min([f.start for f in j.r.faults] + [life.end for life in j.r.lives] + [start for start, _ in j.r.overloads])
    came_first, came_second = (min(j.covered.get((s.id, j.builders[j.batches[key].builder]), [NEVER])) for s in (first, second))
    return bool(key[1] < trouble and not j.hostile and came_first <= came_second)


def _gave_way(j: Facts, item: str, sent: float) -> bool:
    """Whether a batch from its tick or later is lost, or one that may have had it was replaced."""
    lost = j.lost_height > 0 and j.chain.get(j.lost_height, NEVER) > sent - TICK or j.sent[item][0].expiry <= j.lost_until
    return bool(lost or j.settled[item] not in j.stands or any(key not in j.stands and sent < key[1] < j.included[item][1] for key in j.unseen))
