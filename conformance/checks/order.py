"""The order in which one relay's items reach the chain."""

from .facts import NEVER, group


def a_relays_items_keep_their_order(facts):
    """an item is in no earlier batch than one that its relay had logged before it was sent"""
    for taken in group(ordered(facts), lambda s: s.relay).values():
        logged, highest = sorted(taken, key=lambda s: s.answered, reverse=True), None
        for s in sorted(taken, key=lambda s: s.sent):
            while logged[-1].answered < s.sent:
                highest = max(filter(None, (highest, logged.pop())), key=lambda s: height(facts, s))
            if highest and height(facts, s) < height(facts, highest):
                yield f"{facts.describe(s)} is in batch {height(facts, s)}, and {facts.describe(highest)} in {height(facts, highest)}"


def height(facts, s):
    return facts.inclusion[s.id].height


def ordered(facts):
    """The included items that were sent once, to a relay that kept its seat and its disk."""
    return [s for s in facts.taken if s.id in facts.inclusion and len(facts.sent[s.id]) == 1
            and s.relay not in facts.gone and facts.disk_loss(s.relay, s.answered, s.expiry) == NEVER]


CHECKS = [a_relays_items_keep_their_order]
