"""What was not observed is not passed."""

from collections import Counter

from . import admission, bundles, delivery, fates, nodes, roster, stories, traffic
from .facts import DAMAGE

ENOUGH = 100
OLD_SEGMENTS = {"chain", "no-chain", "shards"}  # the scenarios in which nodes restart while old segments are pending
STRIKES = {"withhold": "bodies withheld", "squat": "names squatted", "censor": "cells claimed and kept", "deny": "false beats",
           "offend": "false proofs"}
FLOODS = ["silent connections cut off", "slow uploads cut off", "streams cut off", "bad proofs answered 422", "silent peers cut off"]


def enough_was_seen(facts):
    """the run gave every check something to judge"""
    record = facts.record
    for what, count in counts(facts).items():
        if count == 0 and (what != "segments owed after a restart" or record.scenario in OLD_SEGMENTS):
            yield f"no {what}"
    if len(facts.accepted) < len(facts.valid) / 4:
        yield f"only {len(facts.accepted)} of {len(facts.valid)} valid items were accepted"
    if record.overloads and not any(admission.overload_shares(facts)):
        yield "no overload lasted long enough"
    for span in admission.lapses(facts):
        yield f"the clients fell to the rating during the overload from {facts.clock(span.start)}"
    if any(fault.kind == "sever" for fault in record.faults) and not any(flow.samples for flow in traffic.patches(facts)):
        yield "no proof between builders was verified"
    for relay in record.honest(record.relays):
        if sum(len(flow.proofs) for flow in facts.links if flow.sender == relay) < ENOUGH:
            yield f"the proofs of relay {relay} did not pass the tap"


def counts(facts):
    record = facts.record
    return {
        "valid submissions": len(facts.valid),
        "accepted": len(facts.accepted),
        "bad submissions": len(record.submissions) - len(facts.valid),
        "stories": len(record.stories),
        "batches": len({download.file for download, _ in facts.batches}),
        "items sealed": len({item for _, batch in facts.batches for item in batch.included}),
        "seals on request": sum(download.what == "seal" for download, _ in facts.batches),
        "coverage proofs": sum(d.what == "coverage" and d.status == 200 for d in record.downloads),
        "proofs on links": sum(len(flow.proofs) for flow in facts.links),
        "of them verified": sum(len(flow.samples) for flow in facts.links),
        "healthy pairs": len(delivery.healthy_waits(facts)),
        "segments owed after a restart": sum(lookup.status == 200 for lookup in delivery.owed_lookups(facts)),
        "statuses": len(record.statuses),
        **({"commits": len(record.certificates), "decisions": len(record.decisions)} if record.chained else {}),
        **(fates.counts(facts) if record.chained else {}),
        **(bundles.counts(facts) if record.scenario == "bundles" else {}),
        **_felt(facts),
    }


def _felt(facts):
    """What shows that the faults of each kind did their work."""
    record = facts.record
    said, struck = [status.answer for status in record.statuses], Counter(strike.what for strike in record.strikes)
    hostile = {a.name for a in record.announcements if a.name[1:] in facts.hostile_seats}
    signs = [
        ({"syncs-fail", "syncs-hang"}, "items that could not be synced", len(stories.unsyncable(facts))),
        (DAMAGE, "reports of damage to a relay", sum(bool(s.answer["disk_damage"]) for s in record.statuses if s.node in record.relays)),
        ({"jump-ahead", "jump-back"}, "reports of a clock that jumped", sum(answer["clock"] == "jumped" for answer in said)),
        ({"starve"}, "reports of a builder that sheds", sum("shedding" in answer for answer in said)),
        ({"rivals", "thief"}, "hostile segments covered", len(hostile)),
        ({"offend"}, "offences", sum(strike.offence for strike in record.strikes)),
        ({"offend"}, "bans", len(nodes.bans(facts))),
        ({"leave", "remove"}, "seats vacated", len(roster.vacancies(facts))),
        *(({trick}, what, struck[what]) for trick, what in STRIKES.items()),
        *(({"flood"}, what, record.floods.get(what, 0)) for what in FLOODS),
    ]
    kinds = {fault.kind for fault in record.faults}
    felt = {what: count for causes, what, count in signs if causes & kinds}
    return felt | ({"batches given up": facts.loss[0]} if record.scenario == "builders-disks" else {})


CHECKS = [enough_was_seen]
