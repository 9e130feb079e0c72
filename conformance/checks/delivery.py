"""Promise 3, which is also the test of promise 2 after a crash: the deadline of every (item, builder) pair."""

from collections import Counter

from record import NEVER
from spec.codec import TICK

from .facts import ATTACKS, CLOCK_SLACK, DOWN, SIX_TICKS, group

READY_WITHIN = 10_000
REPAIR = 4 * TICK
P99_WAIT, P99_WAIT_ATTACKED = 4 * TICK, 5 * TICK
IN_A_SHORTAGE = 20 * TICK


def six_ticks(facts):
    """every builder, in each of its lives, covers an accepted item within 6 ticks"""
    for verdict, submission, builder, due, seen in pairs(facts):
        if verdict == "late":
            yield (f"{facts.describe(submission)}: due at {facts.name(builder)} by {facts.clock(due)}, "
                   f"covered {facts.clock(seen)}")


def tally(facts):
    return Counter(verdict for verdict, *_ in pairs(facts))


def pairs(facts):
    holds = {}
    for s in facts.taken:
        for builder in facts.builders:
            if (s.relay, builder) not in holds:
                holds[s.relay, builder] = sorted(_holds(facts, s.relay, builder))
            for life in facts.lives[builder]:
                if life.end > s.answered and life.start < facts.ends_by(s.id):
                    yield _judge(facts, s, life, holds[s.relay, builder])


def _judge(facts, s, life, holds):
    start = unheld = max(s.answered, life.ready)
    for begin, end in holds:
        if begin <= start + SIX_TICKS:
            start = max(start, end)
    short = any(fault.start - SIX_TICKS <= s.answered < fault.end for fault in facts.shortages)
    due = start + (IN_A_SHORTAGE if short else SIX_TICKS)
    seen = min((at for at in facts.covered.get((s.id, life.node), ()) if at > life.start), default=NEVER)
    height = facts.settlement[s.id].height if s.id in facts.settlement else None
    ended = min(s.expiry, *(facts.finalized.get(height, NEVER) for height in (height, facts.unseen.get(s.id))))
    if seen < life.end and facts.lateness(due, seen) <= 0:
        verdict = "in time" if start == unheld == s.answered else "in time after a fault"
    elif ended <= due or facts.lateness(due, min(ended, seen)) <= 0:
        verdict = "included or expired first"
    elif life.end <= due:
        verdict = "builder stopped first"
    elif lost_with_disk(facts, s, due):
        verdict = "lost with a disk"
    else:
        verdict = "late"
    return verdict, s, life.node, due, seen


def _holds(facts, relay, builder):
    """The spans at whose end this pair's clock starts again."""
    for fault in facts.record.faults:
        own = {relay, builder} & set(fault.nodes)
        if fault.kind in DOWN and own:
            yield fault.start, max(returned(facts, node, fault.end) for node in own)
        elif (fault.kind == "pause" and own) or (fault.kind == "cut" and len(own) == 1):
            yield fault.start, fault.end
        elif fault.kind == "starve" and builder in fault.nodes:
            yield fault.start, fault.end
        elif facts.breaks_links(fault) and not _connected(facts, relay, builder, fault.start):
            yield fault.start, fault.start + REPAIR


def returned(facts, node, restarted):
    return min((life.ready for life in facts.lives[node] if life.end > restarted), default=NEVER)


def _connected(facts, relay, builder, time):
    """Whether the links that were up just before a fault, standbys and those between builders too, still join the two."""
    faults = facts.faults(time, time)
    links = group((f for f in facts.links if f.beats and f.beats[0] < time <= f.end
                   and not any(facts.parts(fault, f.sender, f.receiver) for fault in faults)), lambda f: f.sender)
    reached = [relay]
    for node in reached:
        reached += {flow.receiver for flow in links[node]} - set(reached)
    return builder in reached


def lost_with_disk(facts, s, due):
    """Whether the relay's disk was lost, and nothing shows that a relay that stayed up held the item.

    A 200 shows that over a third of the builders have it on their disks, so as many must be hostile, or have lost those too.
    """
    loss = facts.disk_loss(s.relay, s.answered, due)
    if loss == NEVER:
        return False
    forgetful = [b for b in facts.record.builders if b in facts.record.hostile or facts.disk_loss(b, s.answered, due) < NEVER]
    if s.replicated and len(forgetful) < facts.replicas_needed:
        return False
    if all(facts.faults(loss, due, relay, DOWN) for relay in facts.record.relays):
        return True
    seen = [at for builder in facts.builders for at in facts.covered.get((s.id, builder), ())]
    had_spread = s.answered + SIX_TICKS <= loss or any(at + 2 * TICK <= loss or at > loss + SIX_TICKS for at in seen)
    return not had_spread


def ready_in_time(facts):
    """a node is ready within 10 s of its start"""
    for life in (life for life in facts.record.lives if life.node not in facts.record.hostile):
        due = max([life.start] + [f.end for f in facts.faults(life.start, life.start, life.node)]) + READY_WITHIN
        if facts.lateness(due, min(life.ready, life.end)) > 0:
            yield f"{facts.name(life.node)} started at {facts.clock(life.start)}, ready {facts.clock(life.ready)}"


def never_crashes(facts):
    """no node ends by itself, or ignores SIGTERM"""
    for life in facts.record.lives:
        if life.crashed and life.node not in facts.record.hostile:
            yield f"{facts.name(life.node)} crashed, or ignored SIGTERM, by {facts.clock(life.end)}"


def catches_up_first(facts):
    """a restarted node never denies what all its peers had long held, even before it is ready"""
    for lookup in owed_lookups(facts):
        if lookup.status == 404:
            yield f"{facts.name(lookup.node)} lacks segment {lookup.name} at {facts.clock(lookup.answered)}"


def owed_lookups(facts):
    """Those of a pending segment that was six ticks old at the node's start, while no other relay was in trouble."""
    announced = group(facts.record.announcements, lambda a: a.name)
    settled = {name: batch.time for batch in facts.chain.values() for name in batch.parts}
    for lookup in facts.record.lookups:
        name, start = lookup.name, facts.life(lookup.node, lookup.answered).start
        # When all relays die at once, items come back from their origins' logs, perhaps under new names.
        blackout = max((f.end for f in facts.faults(0, start, kinds=DOWN) if set(facts.record.relays) <= set(f.nodes)),
                       default=0)
        first = next((a for a in announced[name] if a.at > blackout), None)
        if first is None or name[1:] in facts.hostile_seats:
            continue
        if lookup.node in facts.record.relays and name[0] * TICK < blackout and _renamed(facts, first, blackout, start, lookup.answered):
            continue  # only builders' disks brought this name back, and relays owe the new one
        expiry = max((facts.sent[item][0].expiry for item in first.items if item in facts.sent), default=0)
        troubled = {node for fault in facts.faults(start - SIX_TICKS, lookup.answered) if fault.kind not in ATTACKS for node in fault.nodes}
        if (first.at + SIX_TICKS <= start and lookup.answered + CLOCK_SLACK < min(expiry, settled.get(name, NEVER))
                and troubled & set(facts.record.relays) <= {lookup.node}):
            yield lookup


def _renamed(facts, announced, since, start, until):
    """Whether no relay was seen to hold a segment, and its origin had carried all its live, taken items again."""
    name = announced.name
    if any(seen.name == name and seen.status == 200 and seen.node in facts.record.relays
           and since < seen.answered <= start - SIX_TICKS for seen in facts.record.lookups):
        return False
    again = {item for a in facts.record.announcements
             if since < a.at < until and a.name[1:] == name[1:] and a.tick > name[0] for item in a.items}
    live = {item for item in announced.items if any(s.taken and s.expiry > until for s in facts.sent.get(item, ()))}
    return not again.isdisjoint(announced.items) and live <= again


def p99_wait(facts):
    """in a healthy network, the p99 wait is at most 4 ticks"""
    waits = healthy_waits(facts)
    late = [(s, wait) for s, wait in waits if facts.lateness(s.meant + P99_WAIT, s.meant + wait) > 0]
    if len(late) > len(waits) / 100:
        yield f"{len(late)} of {len(waits)} pairs waited longer"


def healthy_waits(facts):
    """(submission, wait) for each pair that was due before the first fault, counted from the intended send."""
    start, end = facts.healthy
    return [(s, min(facts.covered.get((s.id, builder), [NEVER])) - s.meant)
            for s in facts.taken if start <= s.meant and s.answered + SIX_TICKS < end
            for builder in facts.builders]


def p99_wait_under_attack(facts):
    """with hostile members, floods, a clock that jumps or a slow builder, the p99 wait is at most 5 ticks"""
    waits = [(s, seen) for s, seen in _undisturbed(facts, SIX_TICKS) if facts.under_attack(s)]
    late = sum(facts.lateness(s.meant + P99_WAIT_ATTACKED, seen) > 0 for s, seen in waits)
    if late > len(waits) / 100:
        yield f"{late} of {len(waits)} pairs waited longer"


def most_keep_six_ticks_in_a_shortage(facts):
    """from 6 ticks after relays begin to starve, 99% of pairs keep the six ticks; six_ticks holds all to 20"""
    waits = [(s, seen) for s, seen in _undisturbed(facts, IN_A_SHORTAGE)
             if any(fault.start + SIX_TICKS < s.answered for fault in facts.shortages)]
    late = sum(facts.lateness(s.answered + SIX_TICKS, seen) > 0 for s, seen in waits)
    if late > len(waits) / 100:
        yield f"{late} of {len(waits)} pairs took longer"


def _undisturbed(facts, allowed):
    """(submission, when it was covered) for each pair that had so long, from a clock that no fault restarted."""
    return [(s, seen) for verdict, s, _, due, seen in pairs(facts) if verdict in ("in time", "late") and due == s.answered + allowed]


CHECKS = [six_ticks, ready_in_time, never_crashes, catches_up_first, p99_wait]
