"""What was not observed is not passed."""

from . import admission, delivery, traffic

ENOUGH = 100


def enough_was_seen(facts):
    """the run gave every check something to judge"""
    record = facts.record
    for what, count in counts(facts).items():
        if count == 0 and (what != "segments owed after a restart" or record.scenario != "overload"):
            yield f"no {what}"
    if len(facts.accepted) < len(facts.valid) / 4:
        yield f"only {len(facts.accepted)} of {len(facts.valid)} valid items were accepted"
    if record.overloads and not any(admission.overload_shares(facts)):
        yield "no overload lasted long enough"
    for span in admission.lapses(facts):
        yield f"the clients fell to the rating during the overload from {facts.clock(span.start)}"
    if any(fault.kind == "sever" for fault in record.faults) and not any(flow.samples for flow in traffic.patches(facts)):
        yield "no proof between builders was verified"
    for relay in record.relays:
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
    }


CHECKS = [enough_was_seen]
