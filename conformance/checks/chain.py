"""What is promised only with a chain."""

from collections import Counter, defaultdict

from record import NEVER
from spec.codec import TICK

from . import delivery
from .facts import ATTACKS, DOWN, SIX_TICKS, TRICKS, group

STANDSTILL = 20 * TICK
LOST_TURNS = 20 * TICK


def included_once(facts):
    """heights and times rise, and a batch includes exactly the live entries that none before it did"""
    included, last_height, last_time = set(), 0, 0
    for height, batch in sorted(facts.chain.items()):
        if (height != last_height + 1 and height - 1 > facts.loss[0]) or batch.time < last_time + 2:
            yield f"batch {height} does not follow batch {last_height}"
        last_height, last_time = height, batch.time
        for item in included.intersection(batch.included):
            yield f"batch {height} includes {item[:12]} again"
        for item in batch.included:
            if facts.unseen.get(item, height) != height:
                yield f"batch {height} includes {item[:12]}, which is in the lost batch {facts.unseen[item]}"
        included.update(batch.included)
        for item in set(batch.entries) - included - facts.unseen.keys():
            if item in facts.sent and facts.sent[item][0].expiry > batch.time:
                yield f"batch {height} settles {item[:12]} and does not include it"


def lost_batches_are_accounted_for(facts):
    """its notice names every item of a batch that was lost before anybody fetched it, so that included_once can judge those too"""
    named = Counter(facts.unseen.values())
    for height, decision in facts.unfetched.items():
        if named[height] != decision.items:
            yield f"batch {height} had {decision.items} items, and its notice names {named[height]}"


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
        oldest = facts.loss[0] + 1 if life.start > facts.finalized.get(facts.loss[0], 0) else 1
        if missing := sorted(set(range(oldest, newest + 1)) - set(row.heights)):  # no run is long enough for pruning
            yield (f"{facts.name(row.builder)} leaves out {len(missing)} of heights {missing[0]} to {missing[-1]} "
                   f"at {facts.clock(row.sent)}")


def commits_verify(facts):
    """`tidewater verify` believes each served batch, and its head is that batch's and has the hash of the last"""
    for certificate in facts.record.certificates:
        height, head, batch = certificate.height, facts.heads.get(certificate.height), facts.chain.get(certificate.height)
        if certificate.exit:
            yield f"batch {height}: {certificate.said}"
        if not head or not batch or (head.height, head.time, head.items) != (height, batch.time, len(batch.included)):
            yield f"batch {height} is not as its head says"
        elif height - 1 in facts.heads and head.parent != facts.heads[height - 1].hash:
            yield f"head {height} has another parent"


def losses_are_real(facts):
    """the chain gives up a batch only if a quorum, and all who had served it, have lost their disks; and bars no item for it"""
    for head in facts.heads.values():
        if head.bar_time:  # no scenario destroys a notice at every relay of a shard
            yield f"batch {head.height} bars the items that expire by {facts.clock(head.bar_time)}"
    for height in {head.loss_height for head in facts.heads.values()} - {0}:
        given_up = min(head.time for head in facts.heads.values() if head.loss_height == height)
        written = max((time for below, time in facts.finalized.items() if below <= height), default=0)
        kept = {builder for builder in facts.builders if facts.disk_loss(builder, written, given_up) == NEVER}
        if len(kept) > 1 or any(row.height == height and row.builder in kept for row in facts.record.listings):
            yield f"batch {height} was given up, though {[facts.name(builder) for builder in kept]} kept their disks"


def chain_goes_on(facts):
    """while under a third of the builders are away, the next batch takes at most 20 ticks, an interval, and one for each who is, up to 20 ticks more"""
    record, away, interval = facts.record, list(_absences(facts)), facts.record.genesis["block_interval_ms"]
    decided, since, most = {time // TICK for time in facts.finalized.values()}, record.start, 0
    for tick in range(int(record.start // TICK), int(record.end // TICK)):
        time = tick * TICK
        absent = len({builder for builder, start, end in away if start <= time < end})
        most = max(most, absent)
        if tick in decided or 3 * absent >= len(record.builders):
            since, most = time + TICK, 0
        elif facts.lateness(since + STANDSTILL + interval + min(most * interval, LOST_TURNS), time) > 0:
            yield f"it stood still from {facts.clock(since)} until after {facts.clock(time)}"
            since = NEVER


def _absences(facts):
    """(builder, from, until) whenever one was hostile, down, starved or cut off, or could not write."""
    for fault in facts.record.faults:
        for builder in set(fault.nodes) & set(facts.record.builders):
            if fault.kind in TRICKS:
                yield builder, fault.start, NEVER
            elif fault.kind not in ATTACKS:
                yield builder, fault.start, delivery.returned(facts, builder, fault.end) if fault.kind in DOWN else fault.end


def decided_batches_are_served(facts):
    """a builder lists a batch within 20 ticks of deciding it, unless it or a third of the relays or builders are in trouble"""
    listed = {(row.builder, row.height, row.time): row.listed for row in facts.record.listings}
    for row in facts.record.decisions:
        due = row.at + STANDSTILL
        troubled = {node for fault in facts.faults(row.at - SIX_TICKS, due) if fault.kind not in ATTACKS for node in fault.nodes}
        calm = row.builder not in troubled and all(
            3 * len(set(nodes) & (troubled | set(facts.record.hostile))) < len(nodes) for nodes in (facts.record.relays, facts.record.builders))
        if calm and facts.lateness(due, min(listed.get((row.builder, row.height, row.time), NEVER), facts.record.end)) > 0:
            yield f"{facts.name(row.builder)} decided batch {row.height} at {facts.clock(row.at)}"


CHAIN_CHECKS = [included_once, included_in_two_blocks, batch_lists_are_whole, commits_verify, losses_are_real,
                chain_goes_on, decided_batches_are_served]
