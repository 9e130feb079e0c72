"""Changes to the roster."""

from spec.codec import TICK
from spec.heads import IN_FORCE_AFTER

from .facts import AMENDMENTS, group
from .nodes import HANG_UP_WITHIN


def amended_as_asked(facts):
    """the chain grants each request once, and nothing else, and every member ends with the same roster"""
    asked = sorted(node for fault in facts.record.faults if fault.kind in AMENDMENTS for node in fault.nodes)
    amendments = [head for head in facts.heads.values() if head.amends]
    if (granted := sorted(node for head in amendments for node in head.grants)) != asked:
        yield f"seats {asked} were to change, and {granted} did"
    amendments.sort(key=lambda head: head.height)
    for last, head in zip([None] + amendments, amendments):
        if not head.grants and (last is None or head.time // TICK >= last.time // TICK):
            yield f"batch {head.height} has an empty amendment, though its date has not fallen back from the last one's"
    for node, statuses in group(facts.record.statuses, lambda status: status.node).items():
        if node not in facts.gone and statuses[-1].answer["roster"] != len(amendments):
            yield f"{facts.name(node)} knows {statuses[-1].answer['roster']} of {len(amendments)} amendments"


def removed_keys_are_refused(facts):
    """from 12 ticks after its block, a vacated seat has no link and no new segment, whatever its key signs"""
    names = {a.name for a in facts.record.announcements} | {name for batch in facts.chain.values() for name in batch.parts}
    for relay, tick in vacancies(facts).items():
        for name in names:
            if name[1:] == facts.seats[relay] and name[0] >= tick:
                yield f"segment {name} of {facts.name(relay)}, whose term ended at tick {tick}"
        for flow in facts.links:
            heard = max(tick * TICK, facts.life(flow.sender, flow.start).ready)  # one that was away learns as it catches up
            if flow.receiver == relay and flow.beats and facts.lateness(heard + HANG_UP_WITHIN, flow.beats[-1]) > 0:
                yield f"{facts.name(flow.sender)} spoke to {facts.name(relay)} at {facts.clock(flow.beats[-1])}"


def vacancies(facts):
    """The tick from which each relay's seat was vacant."""
    return {node: head.time // TICK + IN_FORCE_AFTER for head in facts.heads.values()
            for node, key in head.grants.items() if node in facts.seats and not any(key)}


CHECKS = [amended_as_asked, removed_keys_are_refused]
