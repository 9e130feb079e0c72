"""Fates and bodies, in the scripts that start rig/askers.py."""

from collections import Counter
from collections.abc import Iterator
from itertools import pairwise
from typing import Any

from acks import REPAIR_LASTS
from checks.fates import ANSWER_WITHIN, ENDS_WITHIN

from .facts import EVENT_LAG, SIX, TICK, Facts, Miss, group


def fates(j: Facts) -> Iterator[Miss]:
    """Promise 65."""
    endings: dict[str, int] = {}
    said: dict[tuple[int, str, int, bool], float] = {}
    states: Counter[str] = Counter()
    for call in getattr(j.r, "fates", ()):
        states.update([f"calls with status {call.status}", *(fate["state"] for fate in call.told)])
        if call.status not in (0, 200, 503) or call.status == 200 and [fate["id"] for fate in call.told] != [item for item, _ in call.questions]:
            yield Miss(65, "an answer of the wrong form", f"{j.where(call)}: {call.status}")
        for fate in call.misworded():
            yield Miss(65, "`never` of an ID, or `needs_body` of a body", f"{j.where(call)}: {fate}")
        for (item, stated), fate in zip(call.questions, call.told):
            j.seen[65] += 1
            own, height = j.sent[item][0].expiry if j.sent.get(item) else stated, fate.get("height", 0)
            changed = fate["final"] and fate["expiry_ms"] in (own, 0) and endings.setdefault(item, height) != height
            first_asked = said.setdefault((call.node, item, stated, "needs_body" in fate), call.sent)  # a node may repeat what was true of a wrong expiry
            early = (fate["state"] == "never" or fate.get("needs_body")) and call.answered + 2 * TICK < fate["expiry_ms"]  # no batch can be past that yet
            if changed or early or fate["final"] != (fate["state"] in ("included", "never")) or not _is_true(j, call, fate, first_asked, stated, own):
                yield Miss(65, f"a false `{fate['state']}`, {j.state_of(call.node, call.answered)}", f"{j.where(call)}: {fate}, and the chain has {j.included.get(item)}")
    for asked in getattr(j.r, "evidence", ()):
        states[f"evidence with status {asked.status}"] += 1
        if asked.status not in (0, 200, 503) or asked.head and asked.head != j.included.get(asked.item, asked.head):
            yield Miss(65, "no true evidence of an included item", f"{j.where(asked)}: {asked}")
    j.figures += ["fates: " + ", ".join(f"{count} {state}" for state, count in sorted(states.items()))] * bool(states)


def _is_true(j: Facts, call: Any, fate: dict[str, Any], asked: float, stated: int, own: int) -> bool:
    item, state = fate["id"], fate["state"]
    if state == "included":
        return bool(j.sent.get(item)) and not j.misplaced(item, fate["height"]) and fate["expiry_ms"] == own
    if state == "never" or fate.get("needs_body") and fate["expiry_ms"] == own:
        return fate["expiry_ms"] == own and item not in j.included and item not in j.told
    if fate.get("needs_body"):  # a node that is catching up may have yet to hear of the item's batch
        return bool(fate["expiry_ms"] == stated and (asked < j.final_since(item) or not _calm(j, call.node, call.sent, call.answered)))
    return bool(state in ("unseen", "unknown") or state == "pending" and j.sent.get(item) or state == "pruned" and j.lost_height)


def told(j: Facts) -> Iterator[Miss]:
    """Promise 66."""
    unseated = list(_unseated(j))
    for call in getattr(j.r, "fates", ()):
        calm = _calm(j, call.node, call.sent, call.answered) and not any(
            node == call.node and start < call.answered and call.sent < end for node, start, end in unseated)
        j.seen[66] += calm
        untold = call.status != 200 or any(fate["state"] == "unknown" for fate in call.told)
        if calm and (untold or call.answered - call.sent - j.stalled(call.sent, call.answered) > ANSWER_WITHIN):
            yield Miss(66, "no fates in 2 s", f"{j.where(call)}: {call.status}, after {call.answered - call.sent:.0f} ms", j.starved(call.sent - SIX, call.answered))
        for (item, stated), fate in zip(call.questions, call.told):
            if fate["state"] in ("unseen", "pending") and (why := _stale(j, call, item, stated, fate, calm)):
                yield Miss(66, f"`{fate['state']}` {why}, {j.state_of(call.node, call.answered)}", f"{j.where(call)}: {fate}", j.starved(call.sent - SIX, call.answered))


def _unseated(j: Facts) -> Iterator[tuple[int, float, float]]:
    """Each time in which a builder says that it has no seat, and so is not ready. It covers no moment at which its status said otherwise."""
    for node, statuses in group(j.r.statuses, lambda s: s.node).items():
        unseated = [(before, s) for before, s in pairwise([statuses[0], *statuses]) if "left the roster" in s.said.get("not_ready", "")]
        if unseated and (decided := [e.at for e in j.r.events if e.node == node and e.kind == "decided" and e.at < unseated[-1][1].answered]):
            following = {s.sent: after.sent for s, after in pairwise(statuses)}
            for before, s in unseated:  # it became unready after its last block, and after the status before
                yield node, max(max(decided) - EVENT_LAG, before.sent), min(s.answered + 2 * TICK, following.get(s.sent, float("inf")))


def _stale(j: Facts, call: Any, item: str, stated: int, fate: dict[str, Any], calm: bool) -> str:
    sends = j.sent.get(item, [])
    if j.final_since(item) + SIX < call.sent:
        return "6 ticks after it was final"
    if calm and not fate.get("needs_body") and max([stated] + [s.expiry for s in sends]) + ENDS_WITHIN < call.sent:
        return "25 s after its expiry"
    overdue = fate["state"] == "unseen" and any(s.taken and s.answered + SIX < call.sent and call.answered < s.expiry and _calm(j, call.node, s.sent, call.answered) for s in sends)
    return "after its deadline" * overdue


def _calm(j: Facts, node: int, start: float, end: float) -> bool:
    """Whether a node could ask a quorum all that time, with no overload, fault or repair, and no batch was lost."""
    since = start - REPAIR_LASTS
    return not (j.lost_height or j.faults(since, end) or any(since < at <= end for life in j.r.lives for at in (life.ready, life.end))
                or any(a <= end and start < b + SIX for a, b in j.r.overloads)) and bool(j.could_ask(node, start, end))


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
