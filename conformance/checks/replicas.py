"""What `replicated` promises on top of `logged`."""

import acks
from record import NEVER

from .facts import FAILING_DISK, SIX_TICKS


def replicated_is_true(facts):
    """a 200 comes only once over a third of the builders have the item, or with the story of a final inclusion"""
    for s in facts.accepted:
        if s.replicated and s.answer["state"] != "included" and sum(_may_have(facts, s, b) for b in facts.record.builders) < facts.replicas_needed:
            yield facts.describe(s)


def _may_have(facts, s, builder):
    """Only a builder whose stream was being read can be known to lack an item."""
    due = s.answered + acks.STREAM_LAG
    if builder in facts.record.hostile or not facts.running(builder, s.sent - SIX_TICKS, due) or facts.faults(s.sent, due, builder, {"starve"}):
        return True
    return facts.lateness(due, min(facts.covered.get((s.id, builder), [NEVER]))) <= 0


def few_unconfirmed(facts):
    """of the requests for `replicated` at relays that reach over a third of the builders, at most 1% end unconfirmed"""
    yield from map(facts.describe, acks.excess(_owed(facts), acks.MOST_UNCONFIRMED))


def few_unconfirmed_outside_repair(facts):
    """and at most 0.1% of those outside repair"""
    record = facts.record
    causes = [record.start, *(time for f in record.faults for time in (f.start, f.end)), *(life.ready for life in record.lives)]
    yield from map(facts.describe, acks.excess(acks.outside_repair(_owed(facts), causes), acks.MOST_UNCONFIRMED_OUTSIDE_REPAIR))


def _owed(facts):
    def able(s, builder):
        cuts = facts.faults(s.sent, s.answered, kinds={"cut"})
        return (facts.running(builder, s.sent, s.answered) and not facts.faults(s.sent, s.answered, builder, FAILING_DISK)
                and not any(facts.parts(cut, s.relay, builder) for cut in cuts))

    return [s for s in facts.valid if s.ack == "replicated" and not facts.faults(s.sent, s.answered, s.relay, {"pause"})
            and sum(able(s, builder) for builder in facts.builders) >= facts.replicas_needed]


CHECKS = [replicated_is_true, few_unconfirmed, few_unconfirmed_outside_repair]
