"""The order in which one relay's items reach the chain."""

from bisect import bisect_left

from .facts import NEVER, group


def a_relays_items_keep_their_order(facts):
    """an item is in no earlier batch than one that its relay had answered before it was sent: as replicated, or as logged if nothing failed"""
    for taken in group(ordered(facts), lambda s: s.relay).values():
        batches = group(sorted(taken, key=lambda s: s.answered), lambda s: height(facts, s))
        for s in taken:
            for later in (batch for at, batch in batches.items() if at > height(facts, s)):
                logged = later[:bisect_left(later, s.sent, key=lambda first: first.answered)]
                if first := next((first for first in logged if is_owed_the_lead(facts, first, s)), None):
                    yield f"{facts.describe(s)} is in batch {height(facts, s)}, and {facts.describe(first)} in {height(facts, first)}"


def is_owed_the_lead(facts, first, second):
    """For two items of one relay, of which the first was logged before the second was sent."""
    told, batch = facts.sent[first.id][0], facts.inclusion[second.id]
    if told.replicated and told.answered < second.sent and facts.life(first.relay, first.answered) == facts.life(first.relay, second.answered):
        return True
    proposer = facts.record.builders[batch.builder]
    came_first, came_second = (min(facts.covered[s.id, proposer], default=NEVER) for s in (first, second))
    return batch.time < facts.healthy[1] and proposer in facts.builders and came_first <= came_second


def height(facts, s):
    return facts.inclusion[s.id].height


def ordered(facts):
    """The included items that were sent once, to a relay that kept its seat and its disk."""
    return [s for s in facts.taken if s.id in facts.inclusion and len(facts.sent[s.id]) == 1
            and s.relay not in facts.gone and facts.disk_loss(s.relay, s.answered, s.expiry) == NEVER]


CHECKS = [a_relays_items_keep_their_order]
