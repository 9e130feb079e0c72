"""What nodes say of themselves and of each other, held against what was really done to them."""

from record import NEVER
from spec.codec import TICK

from .delivery import READY_WITHIN
from .facts import ATTACKS, DAMAGE, group
from .stories import denials

CLOCK_ERROR = 2 * TICK  # the most that promise 1 can bear
HANG_UP_WITHIN = 4 * TICK  # the documents give no time


def no_false_alarm(facts):
    """no honest node is banned, and none reports a fork, a twin, or damage to a disk that kept all that was synced"""
    for status in facts.record.statuses:
        said, where = status.answer, f"{facts.name(status.node)} at {facts.clock(status.sent)}"
        for ban in said.get("bans", ()):
            if ban["peer"] not in facts.record.hostile:
                yield f"{where} bans {facts.name(ban['peer'])}: {ban['reason']}"
        twins = [twin for twin in said.get("twins", ()) if not _dialled_from_the_grave(facts, twin, status)]
        if alarm := twins or said.get("chain", {}).get("fork") or said.get("chain", {}).get("too_far_behind"):
            yield f"{where}: {alarm}"
        if said["disk_damage"] and facts.disk_loss(status.node, None, status.answered) == NEVER:
            yield f"{where} reports damage"


def _dialled_from_the_grave(facts, twin, status):
    """Whether a peer restarted while this process was paused. The tap then hands over both its lives' hellos, in any order.

    No real network could, since a dead process can't finish a handshake.
    """
    return any(pause.start < life.start < pause.end for life in facts.lives[twin]
               for pause in facts.faults(facts.life(status.node, status.answered).start, status.answered, status.node, {"pause"}))


def stays_ready(facts):
    """a node is ready from 10 s after any fault, whatever hostile members, strangers and its wall clock do"""
    for status in facts.record.statuses:
        faults = facts.faults(status.sent - READY_WITHIN, status.answered)
        if not status.answer["ready"] and status.sent > facts.record.start and all(fault.kind in ATTACKS for fault in faults):
            yield f"{facts.name(status.node)} at {facts.clock(status.sent)}: {status.answer.get('not_ready')}"


def ready_clocks_are_right(facts):
    """a node that is ready knows the time to within 2 ticks"""
    for status in facts.record.statuses:
        if status.answer["ready"] and not status.sent - CLOCK_ERROR <= status.answer["time_ms"] <= status.answered + CLOCK_ERROR:
            yield f"{facts.name(status.node)} at {facts.clock(status.sent)} says {facts.clock(status.answer['time_ms'])}"


def damage_is_reported(facts):
    """a node whose every file was flipped or truncated says that its disk is damaged, and so does a relay that has lost an item with any"""
    reported = {facts.life(status.node, status.answered) for status in facts.record.statuses if status.answer["disk_damage"]}
    harmed = {(f.nodes[0], f.start) for f in facts.record.faults if f.kind in ("flip", "truncate")}
    for relay, loss in {(story.relay, loss) for story, loss in denials(facts) if loss < NEVER}:
        # It can't notice that everything is gone, which is the fate of a deletion's first node.
        if any(f.kind != "delete" or f.nodes[0] != relay for f in facts.faults(loss, loss, relay, DAMAGE)):
            harmed.add((relay, loss))
    for node, at in harmed:
        if next(life for life in facts.lives[node] if life.start > at) not in reported:
            yield f"{facts.name(node)}, damaged at {facts.clock(at)}"


def offenders_are_shut_out(facts):
    """a node hangs up on a peer that commits an offence, and has no link with one that it has banned"""
    flows = group(facts.links, lambda flow: (flow.sender, flow.receiver))
    for strike in facts.record.strikes:
        for flow in flows[strike.receiver, strike.sender] if strike.offence else ():
            if flow.start < strike.at and facts.lateness(strike.at + HANG_UP_WITHIN, flow.end) > 0:
                yield f"{facts.name(strike.receiver)} put up with {strike.what} at {facts.clock(strike.at)}"
    for (life, peer), since in bans(facts).items():
        if any(since + HANG_UP_WITHIN < time < life.end for flow in flows[life.node, peer] for time in flow.beats):
            yield f"{facts.name(life.node)} had banned {facts.name(peer)} by {facts.clock(since)}, and linked to it"


def bans(facts):
    """When each process first told of each ban."""
    return {(facts.life(status.node, status.answered), ban["peer"]): status.answered
            for status in reversed(facts.record.statuses) for ban in status.answer.get("bans", ())}


CHECKS = [no_false_alarm, stays_ready, ready_clocks_are_right]
