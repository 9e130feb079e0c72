"""Falsifies a copy of a script's facts, to show that the judges of fates, order, stripes and `undecided` would notice. A forgery returns False if the record has nothing for it to falsify."""

import copy
from collections import Counter, defaultdict
from collections.abc import Callable, Iterator
from types import SimpleNamespace
from typing import Any

from record import NEVER, Fates

from . import fates, items, nodes, order
from .facts import EVENT_LAG, HORIZON, SIX, TICK, Facts, Miss, group

Check = Callable[[Facts], Iterator[Miss]]
Forgery = Callable[[Facts], bool]
FORGERIES: list[tuple[Forgery, Check, int]] = []
UNSENT = "00" * 32


def unnoticed(facts: Facts, known: list[Miss]) -> Iterator[str]:
    for forgery, check, promise in FORGERIES:
        j = copy.copy(facts)
        j.r, j.seen, j.figures, j.included, j.taken = copy.copy(facts.r), Counter(), [], dict(facts.included), dict(facts.taken)
        if forgery(j):
            facts.seen["forgeries tried"] += 1
            if not {miss for miss in check(j) if miss.promise == promise}.difference(known):
                yield f"{check.__name__} missed {forgery.__name__}"


def caught_by(check: Check, promise: int) -> Callable[[Forgery], None]:
    return lambda forgery: FORGERIES.append((forgery, check, promise))


def _tell(j: Facts, at: float, status: int, *told: dict[str, Any]) -> bool:
    if asked := hasattr(j.r, "fates"):
        j.r.fates = [Fates(j.r.lives[-1].node, at, at + 1, status, [[fate["id"], fate["expiry_ms"]] for fate in told], list(told))]
    return asked


def _tell_of_a_final_item(j: Facts, **fields: Any) -> bool:
    item = next((item for item in j.included if j.sent.get(item)), None)
    return item is not None and _tell(j, j.r.end + 100 * SIX, 200, {"id": item, "expiry_ms": j.sent[item][0].expiry, "final": True} | fields)


def _delay(j: Facts, first: str, second: str) -> bool:
    """Moves the first item to the batch after the second's."""
    key, whole = j.included[second], not j.lost_height and len(j.heard) == len(j.stands)
    later = j.included[first] = (key[0] + 1, key[1] + 1)
    j.heard, j.batches = j.heard | {later: j.heard[key]}, j.batches | {later: j.batches[key]}
    return whole


def _refuse_a_chained(j: Facts, status: int, code: str, retry_after: str) -> bool:
    rows = [b for b in getattr(j.r, "chained", ()) if b.first.replicated and b.first.new and b.first.ids[-1] in j.included]
    j.r.chained = [b._replace(node=b.first.node, answered=b.first.answered, status=status, said={"code": code}, retry_after=retry_after) for b in rows]
    return bool(rows)


def _doubt(j: Facts, after_final: float, other_after_final: float) -> bool:
    """Has a relay that started long ago take an included item as undecided. Its one other submission has no answer."""
    real = next((s for s in j.taken.values() if s.id in j.included and j.final_since(s.id) < NEVER), None)
    if real is None:
        return False
    final, life = j.final_since(real.id), copy.copy(j.lives[real.node][0])
    at, expiry, life.start = final + after_final, int(final) + 100 * TICK, final - 2 * HORIZON
    said = {"id": real.id, "expiry_ms": expiry, "state": "undecided", "final": False}
    s = SimpleNamespace(id=real.id, node=real.node, expiry=expiry, sent=at, answered=at, status=200, said=said, taken=True, succeeded=True)
    other = SimpleNamespace(node=real.node, sent=final + other_after_final, status=0, taken=False)
    j.valid, j.sent, j.taken = [s], {s.id: [s, other]}, {(s.node, s.id): s}
    j.lives, j.asks = j.lives | {s.node: [life]}, defaultdict(list)
    return True


@caught_by(items.stories, 32)
def a_first_submission_taken_for_a_copy(j: Facts) -> bool:
    return _doubt(j, after_final=1, other_after_final=2)


@caught_by(items.stories, 32)
def a_copy_undecided_before_its_batch_is_final(j: Facts) -> bool:
    return _doubt(j, after_final=-EVENT_LAG - 1, other_after_final=-SIX)


@caught_by(fates.fates, 65)
def never_of_an_included_item(j: Facts) -> bool:
    return _tell_of_a_final_item(j, state="never")


@caught_by(fates.fates, 65)
def a_fate_with_another_height(j: Facts) -> bool:
    return _tell_of_a_final_item(j, state="included", height=10**6)


@caught_by(fates.fates, 65)
def never_of_an_item_that_could_still_come(j: Facts) -> bool:
    return _tell(j, j.r.end, 200, {"id": UNSENT, "expiry_ms": int(j.r.end) + 3 * TICK, "state": "never", "final": True})


@caught_by(fates.told, 66)
def a_final_item_is_pending(j: Facts) -> bool:
    return _tell_of_a_final_item(j, state="pending", final=False)


@caught_by(fates.told, 66)
def no_fates_with_no_fault(j: Facts) -> bool:
    j.lives = {node: [copy.copy(lives[0])] for node, lives in j.lives.items() if lives}
    for (life,) in j.lives.values():
        life.ready, life.end = j.r.start, NEVER
    j.r.lives, j.r.faults, j.r.overloads, j.lost_height = [life for (life,) in j.lives.values()], [], [], 0
    return len(j.lives) == j.r.relays + j.r.builders and _tell(j, j.r.end + 100 * SIX, 503)


@caught_by(nodes.stripes, 18)
def stripes_of_another_export(j: Facts) -> bool:
    j.r.striped = [(sender, receiver, [[cutoff, heads[1:], digest]]) for sender, receiver, ((cutoff, heads, digest), *_) in j.r.striped[:1]]
    return bool(j.r.striped)


@caught_by(order.of_a_relay, 75)
def an_item_overtakes_a_replicated_one(j: Facts) -> bool:
    once = sorted((s for s in j.taken.values() if s.id in j.included and s.replicated and order.has_one_copy(j, s)), key=lambda s: s.answered)
    pairs = [(same[0], same[-1]) for same in group(once, lambda s: (s.node, j.life(s.node, s.sent).start, j.life(s.node, s.answered).start)).values()]
    return any(_delay(j, first.id, second.id) for first, second in pairs if first.answered < second.sent)


@caught_by(order.of_a_bundle, 78)
def a_bundle_is_split_backwards(j: Facts) -> bool:
    whole = (b for b in j.r.bundles if b.taken and not b.flaw and all(item in j.included and order.has_one_copy(j, j.taken[b.relay, item]) for item in b.ids))
    return any(_delay(j, *b.ids[:2]) for b in whole)


@caught_by(order.of_a_chain, 72)
def a_submission_overtakes_what_it_names(j: Facts) -> bool:
    return any(_delay(j, b.first.ids[-1], b.ids[0]) for b in getattr(j.r, "chained", ()) if b.taken and b.ids[0] in j.included)


@caught_by(order.of_a_chain, 79)
def order_broken_of_an_included_item(j: Facts) -> bool:
    return _refuse_a_chained(j, 422, "order_broken", "")


@caught_by(order.of_a_chain, 79)
def out_of_order_after_replicated(j: Facts) -> bool:
    return _refuse_a_chained(j, 429, "out_of_order", "1")
