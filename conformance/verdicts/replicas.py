"""What `replicated` promises on top of `logged`."""

import acks
from record import NEVER

from .facts import HORIZON, SIX, TICK, Facts, Miss

BUSY = ", at a busy relay with no quorum"


def replicas(j):
    """Promise 9: a relay says `replicated` only once over a third of the builders have an item, and a tick after it is due at the latest."""
    said = [(s.id, s, s.said) for s in j.valid if s.succeeded] + [(a.key, a, a.said) for a in j.ok("story")]
    believed = set()
    for item, a, story in said:
        if story["state"] not in ("accepted", "covered"):
            continue
        ack, what = j.taken[a.node, item], f"{item[:12]}, {j.where(a)}"
        if story.get("replicated") and (a.node, item) not in believed:
            j.seen[9] += 1
            believed.add((a.node, item))
            if sum(_may_have(j, item, a, b) for b in j.builders) < j.replicas_needed and ack.expiry > a.answered + acks.STREAM_LAG:
                yield Miss(9, "`replicated` before the builders had it", what, j.starved(a.answered - SIX, a.answered + TICK))
        elif not story.get("replicated") and getattr(a, "replicated", False):
            yield Miss(9, "a 200 whose story is not replicated", what)
        elif not story.get("replicated") and a.sent > ack.synced + SIX + TICK and (late := _overdue(j, ack, a)):
            yield Miss(14, late, what, j.starved(a.sent - SIX, a.sent))


def _may_have(j, item, a, builder):
    """Only a builder whose stream was being read can be known to lack an item."""
    due, first = a.answered + acks.STREAM_LAG, j.sent[item][0].sent
    seen = min(j.covered.get((item, builder), [NEVER]))
    return builder in j.hostile or not j.running(builder, first - SIX, due) or seen <= due + j.stalled(first, due + SIX)


def _overdue(j, ack, a):
    """Why a story that does not say `replicated` is a miss, or None."""
    life = j.life(a.node, a.sent)
    if j.lost_with_its_disk(ack, a.answered) or life.ready + SIX + TICK > a.sent:
        return None
    dues = sorted(j.due(ack, j.life(b, a.sent)) for b in j.builders if b not in j.hostile and j.up(b, a.sent) and not j.faults(ack.sent, a.sent, b, {"disk"})
                  and min(j.covered.get((ack.id, b), [NEVER])) + TICK < a.sent)
    if len(dues) < j.replicas_needed or dues[j.replicas_needed - 1] + TICK + j.stalled(a.sent - SIX, a.sent) > a.sent:
        return None
    undisturbed = life.start < ack.sent and not j.faults(ack.sent, a.sent, kinds={"cut", "pause"}) and dues[-1] == ack.synced + SIX
    return "not told as replicated" + (", with no fault" if undisturbed else ", after a fault") + BUSY * _busy_with_no_quorum(j, a.node, ack.synced + TICK, sum(due + TICK <= a.sent for due in dues))


def _busy_with_no_quorum(j: Facts, relay: int, time: float, reached: int) -> bool:
    """Whether bug 700 can explain a miss. A relay's allowance holds more than a full bundle."""
    bundle = min(1000, j.r.genesis["segment_items"])
    return 3 * reached <= 2 * len(j.builders) and sum(s.node == relay and s.sent < time for s in j.taken.values()) > bundle


def _restarted_in_this_halt(j: Facts, node: int, time: float) -> bool:
    """Whether a node has restarted, and no batch from after that is final yet."""
    start = j.life(node, time).start
    return bool(start > j.r.start) and not any(start < sealed and at + TICK < time for (_, sealed), at in j.final.items())


def unconfirmed(j):
    """Promise 23, in a run that is not healthy. In one that is, `unconfirmed` counts as a refusal."""
    if j.healthy:
        return

    def able(s, builder):
        return (builder not in j.hostile and not j.faults(s.sent, s.answered, builder, {"disk"})
                and not any(start <= s.answered and s.sent < end for start, end in j.unreachable(s.node, builder)))

    owed = [s for s in j.valid if s.ack == "replicated" and s.status and (s.habit != "wait" or s.unconfirmed) and sum(able(s, b) for b in j.builders) >= j.replicas_needed]
    causes = [j.r.start, *(time for f in j.r.faults for time in (f.start, f.end)), *(time for life in j.r.lives for time in (life.ready, life.end))]
    for kind, requests, most in (("in all", owed, acks.MOST_UNCONFIRMED), ("outside repair", acks.outside_repair(owed, causes), acks.MOST_UNCONFIRMED_OUTSIDE_REPAIR)):
        for s in acks.excess(requests, most):
            unsearched = j.r.start < j.life(s.node, s.sent).start > s.sent - HORIZON and 3 * sum(able(s, b) for b in j.builders) <= 2 * len(j.builders)
            copy = j.sent[s.id][0].answered < s.sent < j.final_since(s.id) and j.heard.get(j.included.get(s.id), NEVER) < s.answered
            why = ", at a restarted relay with no quorum" if unsearched else ", for a copy of what is just decided" * copy
            why = why or BUSY * _busy_with_no_quorum(j, s.node, s.answered, sum(able(s, b) for b in j.builders))
            if _restarted_in_this_halt(j, s.node, s.sent) and all(_restarted_in_this_halt(j, b, s.sent) and j.life(b, s.sent).disk == "empty" for b in j.builders):
                why = ", at a restarted relay while every builder is empty"
            if any(asked < s.answered and s.sent < ready + SIX for asked, ready in getattr(j.r, "handovers", ())):
                why = ", while every builder's key changes"
            yield Miss(23, f"too many `unconfirmed` {kind}{why}", f"{j.where(s)}, of {len(requests)} requests", j.starved(s.sent - SIX, s.answered))
