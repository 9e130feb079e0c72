"""What is promised only with a chain."""

from collections import defaultdict

from record import NEVER

from . import delivery
from .facts import SIX_TICKS, group


def included_once(facts):
    """heights and times rise, and a batch includes exactly the live entries that none before it did"""
    included, last_height, last_time = set(), 0, 0
    for height, batch in sorted(facts.chain.items()):
        if height != last_height + 1 or batch.time < last_time + 2:
            yield f"batch {height} does not follow batch {last_height}"
        last_height, last_time = height, batch.time
        for item in included.intersection(batch.included):
            yield f"batch {height} includes {item[:12]} again"
        included.update(batch.included)
        for item in set(batch.entries) - included:
            if item in facts.sent and facts.sent[item][0].expiry > batch.time:
                yield f"batch {height} settles {item[:12]} and does not include it"


def included_in_two_blocks(facts):
    """an item that lives that long is included within two blocks whose proposers were due to have it"""
    proposals = group(facts.chain.values(), lambda batch: facts.record.builders[batch.builder])
    chances = defaultdict(set)
    for verdict, s, builder, due, seen in delivery.pairs(facts):
        # A lost disk excuses no proposer that had the item.
        if verdict != "builder stopped first" and (seen <= due or not delivery.lost_with_disk(facts, s, due)):
            chances[s.id].update(batch.height for batch in proposals[builder] if due < batch.time < s.expiry
                                 and facts.life(builder, due - SIX_TICKS) == facts.life(builder, batch.time))
    for item, heights in chances.items():
        included = facts.inclusion[item].height if item in facts.inclusion else NEVER
        if len(missed := sorted(height for height in heights if height < included)) >= 2:
            yield f"{item[:12]} was left out of batches {missed}"


def batch_lists_are_whole(facts):
    """a builder's list of batches has no hole, and after a lost disk has all that was final before"""
    for row in facts.record.catalogues:
        life = facts.life(row.builder, row.answered)
        newest = max(row.heights, default=0)
        if life.lost_from < NEVER:
            newest = max([newest] + [height for height, at in facts.finalized.items() if at + SIX_TICKS < life.start])
        if missing := sorted(set(range(1, newest + 1)) - set(row.heights)):  # no run is long enough for pruning
            yield (f"{facts.name(row.builder)} leaves out {len(missing)} of heights {missing[0]} to {missing[-1]} "
                   f"at {facts.clock(row.sent)}")


CHAIN_CHECKS = [included_once, included_in_two_blocks, batch_lists_are_whole]
