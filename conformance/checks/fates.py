"""What any node says of any item, at POST /v1/fates."""

from collections.abc import Iterator
from typing import Any

from acks import REPAIR_LASTS
from record import NEVER, Fates
from spec.codec import TICK

from .facts import ATTACKS, SIX_TICKS, Facts, overlap

ANSWER_WITHIN = 2000
ENDS_WITHIN = 25_000  # of its expiry, as for a story
Fate = dict[str, Any]


def fates_are_true(facts: Facts) -> Iterator[str]:
    """a fate is final only if it is included or never, and then agrees with the chain, whatever expiry the client stated"""
    endings: dict[tuple[str, int], int] = {}
    for call in facts.record.fates:
        if call.status == 200 and [fate["id"] for fate in call.told] != [item for item, _ in call.questions]:
            yield f"{_describe(facts, call)}: the fates are of other items"
        for fate in call.misworded():
            yield f"{_describe(facts, call)}: {fate}, though only a body can be told never, and needs no other"
    for call, item, stated, fate in _told(facts):
        state, height, batch = fate["state"], fate.get("height", 0), facts.inclusion.get(item)
        own = facts.sent[item][0].expiry if item in facts.sent else stated
        if state == "included":
            unfetched = item in facts.sent and height not in facts.chain and (height <= facts.loss[0] or height > max(facts.chain, default=0))
            right = (batch.height == height if batch else unfetched) and fate["expiry_ms"] == own
        elif state == "never" or fate.get("needs_body") and fate["expiry_ms"] == own:
            right = fate["expiry_ms"] == own and not batch and item not in facts.unseen
        elif fate.get("needs_body"):  # it is true of the stated expiry, but a batch that had the item must have been searched, unless the node may be catching up
            right = fate["expiry_ms"] == stated and (call.sent < _final_at(facts, item) or not _calm(facts, call.node, call.sent, call.answered))
        else:
            right = state in ("unseen", "unknown") or state == "pending" and item in facts.sent or state == "pruned" and facts.loss[0] > 0
        if (state == "never" or fate.get("needs_body")) and call.answered + 2 * TICK < fate["expiry_ms"]:  # no batch can be past that yet
            right = False
        if fate["final"] and fate["expiry_ms"] in (own, 0):
            right = right and endings.setdefault((item, own), height) == height
        if not right or fate["final"] != (state in ("included", "never")):
            yield f"{_describe(facts, call)}: {fate}, and the chain has it at {batch and batch.height}"


def fates_are_told(facts: Facts) -> Iterator[str]:
    """outside faults and repair every node answers within 2 s, and no fate stays open; none calls an item unseen or pending 6 ticks after it was final"""
    for call in facts.record.fates:
        due = call.sent + ANSWER_WITHIN
        late = not call.status or facts.lateness(due, call.answered) > 0
        if call.status not in (0, 200, 503) or (late or call.status != 200 or any(fate["state"] == "unknown" for fate in call.told)) and _calm(facts, call.node, call.sent, due):
            yield f"{_describe(facts, call)}: {call.status}, after {call.answered - call.sent:.0f} ms"
    taken = {s.id: s.answered for s in facts.taken}
    for call, item, stated, fate in _told(facts):
        if fate["state"] not in ("unseen", "pending"):
            continue
        own = facts.sent[item][0].expiry if item in facts.sent else stated
        stale = facts.lateness(_final_at(facts, item) + SIX_TICKS, call.sent) > 0
        stale |= max(own, stated) + ENDS_WITHIN < call.sent and not fate.get("needs_body") and _calm(facts, call.node, call.sent, call.answered)
        if fate["state"] == "unseen" and taken.get(item, NEVER) + SIX_TICKS < call.sent and call.answered < own:  # a fault since then may have lost it
            stale |= _calm(facts, call.node, min(call.sent, max(taken[item], facts.healthy[0])), call.answered)
        if stale:
            yield f"{_describe(facts, call)}: {fate}"


def _calm(facts: Facts, node: int, start: float, end: float) -> bool:
    """Whether a member ran all that time, with no overload, fault or repair. An attack on another node counts only as it begins, when the tap ends links."""
    faults = [f for f in facts.faults(start - REPAIR_LASTS, end) if f.kind not in ATTACKS or node in f.nodes or start < f.start + SIX_TICKS]
    return bool(facts.healthy[0] <= start and facts.running(node, start, end) and not facts.faults(0, end, node, {"leave", "remove"})
                and not overlap(facts.record.overloads, start - SIX_TICKS, end) and not faults)


def counts(facts: Facts) -> dict[str, int]:
    return {"final fates": sum(fate["final"] for *_, fate in _told(facts))}


def _told(facts: Facts) -> Iterator[tuple[Fates, str, int, Fate]]:
    for call in facts.record.fates:
        for (item, stated), fate in zip(call.questions, call.told):
            yield call, item, stated, fate


def _final_at(facts: Facts, item: str) -> float:
    batch = facts.inclusion.get(item)
    return float(facts.first_listed.get(batch.height, NEVER)) if batch else NEVER


def _describe(facts: Facts, call: Fates) -> str:
    return f"{facts.name(call.node)}, asked at {facts.clock(call.sent)}"


CHECKS = [fates_are_true, fates_are_told]
