"""Fates, bodies and order, in the scripts that start rig/askers.py."""

from collections import Counter
from collections.abc import Iterator
from itertools import pairwise
from typing import Any

from .facts import Facts, Miss, group


def fates(j: Facts) -> Iterator[Miss]:
    """Promise 65."""
    endings: dict[str, int] = {}
    said: dict[tuple[int, str, int, str], float] = {}
    states: Counter[str] = Counter()
    for call in getattr(j.r, "fates", ()):
        states.update([f"calls with status {call.status}", *(fate["state"] for fate in call.told)])
        if call.status not in (0, 200, 503) or call.status == 200 and [fate["id"] for fate in call.told] != [item for item, _ in call.questions]:
            yield Miss(65, "an answer of the wrong form", f"{j.where(call)}: {call.status}")
        for (item, stated), fate in zip(call.questions, call.told):
            j.seen[65] += 1
            own, height = j.sent[item][0].expiry if j.sent.get(item) else stated, fate.get("height", 0)
            changed = fate["final"] and fate["expiry_ms"] in (own, 0) and endings.setdefault(item, height) != height
            first_asked = said.setdefault((call.node, item, stated, fate["state"]), call.sent)  # a node may repeat what was true of a wrong expiry
            if changed or fate["final"] != (fate["state"] in ("included", "never")) or not _is_true(j, fate, first_asked, stated, own):
                yield Miss(65, f"a false `{fate['state']}`, {j.state_of(call.node, call.answered)}", f"{j.where(call)}: {fate}, and the chain has {j.included.get(item)}")
    for asked in getattr(j.r, "evidence", ()):
        states[f"evidence with status {asked.status}"] += 1
        if asked.status not in (0, 200, 503) or asked.head and asked.head != j.included.get(asked.item, asked.head):
            yield Miss(65, "no true evidence of an included item", f"{j.where(asked)}: {asked}")
    j.figures += ["fates: " + ", ".join(f"{count} {state}" for state, count in sorted(states.items()))] * bool(states)


def _is_true(j: Facts, fate: dict[str, Any], asked: float, stated: int, own: int) -> bool:
    item, state = fate["id"], fate["state"]
    if state == "included":
        return bool(j.sent.get(item)) and not j.misplaced(item, fate["height"]) and fate["expiry_ms"] in (own, 0)
    if state == "never" and fate["expiry_ms"] == own:
        return item not in j.included and item not in j.told
    if state == "never":
        return bool(fate["expiry_ms"] == stated and asked < j.final_since(item))
    return bool(state == "unseen" or state == "pending" and j.sent.get(item) or state == "pruned" and j.lost_height)


def bodies(j: Facts) -> Iterator[Miss]:
    """Promise 70."""
    announced = group((e for e in j.r.events if e.kind == "covered"), lambda e: (e.node, e.dated))
    for builder, frames in group(getattr(j.r, "frames", ()), lambda frame: frame.builder).items():
        for before, frame in pairwise(frames):
            j.seen[70] += 1
            if not frame.follows(before):
                yield Miss(70, "skipped with no gap", f"{j.name(builder)} at {j.t(frame.at)}: {frame.name} {frame.cursor} follows {before.cursor}")
            if (same := announced.get((builder, frame.dated))) and frame.items not in [e.data for e in same]:
                yield Miss(70, "other bodies than were announced", f"{j.name(builder)} at {j.t(frame.at)}: {frame.cursor}")


def order(j: Facts) -> Iterator[Miss]:
    """Promise 75, for items that were sent once, to a relay that kept its disk."""
    once = [s for s in j.taken.values() if hasattr(j.r, "fates") and s.id in j.included and len(j.sent[s.id]) == 1 and not j.lost_with_its_disk(s, s.expiry)]
    for taken in group(once, lambda s: s.node).values():
        for later in taken:
            j.seen[75] += 1
            if passed := [s for s in taken if s.answered < later.sent and j.included[s.id] > j.included[later.id]]:
                yield Miss(75, "an item overtakes", f"{j.where(later)}: in {j.included[later.id]}, before that of {j.t(passed[0].sent)}, in {j.included[passed[0].id]}")
