"""Promise 1, and what else is promised of batches."""

from record import NEVER
from spec.codec import TICK, Invalid
from spec.files import verify_batch, verify_coverage

from .facts import CLOCK_SLACK, group
from .roster import vacancies

EVENT_LAG = 50


def batches_verify(facts):
    """every batch verifies offline, with no item repeated or expired"""
    for download in facts.record.downloads:
        if download.what != "coverage" and download.status == 200:
            try:
                verify_batch(facts.domain, facts.record.file(download.file))
            except Invalid as why:
                yield f"{download.what} {download.key} of {facts.name(download.builder)}: {why}"


def only_valid_items(facts):
    """no item is covered or sealed unless it was sent with a valid proof, and none is announced after its expiry"""
    for download, batch in facts.batches:
        for item in set(batch.entries) - facts.sent.keys() - set(facts.record.stale):
            yield f"batch {batch.height} of {facts.name(download.builder)} has {item[:12]}"
    for item, builder in facts.covered:
        if item not in facts.sent and item not in facts.record.stale:
            yield f"{facts.name(builder)} announced {item[:12]}"
    for a in facts.record.announcements:
        for item in a.items:
            if item in facts.sent and facts.sent[item][0].expiry <= a.dated:
                yield f"{facts.name(a.builder)} announced {item[:12]} at {facts.clock(a.dated)}, after its expiry"


def timestamps(facts):
    """a batch's time is within 2 ticks of its sealing"""
    listed = {(row.builder, row.height, row.time): row.at for row in facts.record.listings}
    for download, batch in facts.batches:
        if download.what == "seal":
            after, before = download.sent, download.answered
        else:
            sends = (min(s.sent for s in facts.sent[item]) for item in batch.entries if item in facts.sent)
            after = max(sends, default=0)
            before = listed.get((download.builder, batch.height, batch.time), download.answered)
        if not after - 2 * TICK <= batch.time <= before + 2 * TICK:
            yield (f"batch {batch.height} of {facts.name(download.builder)} says {facts.clock(batch.time)}, "
                   f"but was sealed between {facts.clock(after)} and {facts.clock(before)}")


def coverage_verifies(facts):
    """an announced item has a proof that verifies, for as long as it is pending"""
    for download in facts.record.downloads:
        if download.what != "coverage":
            continue
        where = f"{download.key[:12]} at {facts.name(download.builder)}, {facts.clock(download.sent)}"
        if download.status == 200:
            try:
                verify_coverage(facts.domain, facts.record.file(download.file), bytes.fromhex(download.key))
            except Invalid as why:
                yield f"{where}: {why}"
        elif (download.status == 404 and download.answered + CLOCK_SLACK < facts.ends_by(download.key)
              and facts.running(download.builder, download.sent, download.answered) and not _decided(facts, download)):
            yield f"{where}: not found"


def _decided(facts, download):
    """Whether the item's batch had been announced. It may be dated a little later than that, and may have been lost since."""
    by = download.answered + EVENT_LAG
    if batch := facts.settlement.get(download.key):  # one that it replaced had the same height, and may have lacked the item
        return any((word.height, word.time) == (batch.height, batch.time) and word.at <= by for word in facts.record.decisions + facts.record.listings)
    return facts.finalized.get(facts.unseen.get(download.key), NEVER) <= by


def one_segment_per_name(facts):
    """a segment's name always stands for the same items, whatever befell its honest relay's disk"""
    digests = {}
    seen = [(a.name, a.digest) for a in facts.record.announcements]
    seen += [part for _, batch in facts.batches for part in batch.parts.items()]
    for name, digest in seen:
        if digests.setdefault(name, digest) != digest and name[1:] not in facts.hostile_seats:
            yield f"segment {name} has two digests"


def segments_keep_their_seats(facts):
    """a segment has only items that were sent to the relay whose seat it is in, or that a relay took after its term had ended"""
    vacant_from = vacancies(facts)

    def void_before(s, tick):
        """An item goes in a segment of the tick in which it is taken, or of the next. A request with no answer may have been taken."""
        vacant = vacant_from.get(s.relay, NEVER)
        return vacant < tick and (s.taken or not s.status) and vacant <= s.answered // TICK + 1

    for a in facts.record.announcements:
        for item in a.items:
            if any(void_before(s, a.tick) for s in facts.sent.get(item, [])):
                continue
            if item in facts.sent and (a.shard, a.origin) not in {facts.seats[s.relay] for s in facts.sent[item]} | facts.hostile_seats:
                yield f"segment {a.name} has {item[:12]}"


def sealed_once(facts):
    """one process of a builder never seals an item twice"""
    for builder, item, first, again in _repeats(facts):
        if facts.life(builder, first) == facts.life(builder, again):
            yield f"{facts.name(builder)} sealed {item[:12]} at {facts.clock(first)} and {facts.clock(again)}"


def sealed_once_across_restarts(facts):
    """nor does a builder that restarts with its disk"""
    for builder, item, first, again in _repeats(facts):
        if facts.life(builder, first) != facts.life(builder, again) and facts.disk_loss(builder, first, again) == NEVER:
            yield f"{facts.name(builder)} sealed {item[:12]} at {facts.clock(first)} and {facts.clock(again)}"


def _repeats(facts):
    """(builder, item, when it was last seen sealed, when again) over the batches that builders seal for themselves."""
    seen, last = set(), {}
    for download, batch in sorted(facts.batches, key=lambda pair: pair[1].time):
        if download.file not in seen and (download.what == "seal" or not facts.record.chained):
            seen.add(download.file)
            for item in batch.included:
                if (download.builder, item) in last:
                    yield download.builder, item, last[download.builder, item], batch.time
                last[download.builder, item] = batch.time


def batches_never_change(facts):
    """a listed batch never changes, and with a chain is the same at every builder"""
    served = group((pair for pair in facts.batches if pair[0].what == "batch"), lambda pair: (pair[0].builder, int(pair[0].key)))
    for row, holders, where in _listed(facts):
        copies = [pair for builder in holders for pair in served[builder, row.height] if facts.record.chained or pair[0].sent > row.at]
        if len({download.file for download, _ in copies}) > 1:
            yield f"{where} has several versions"
        if any((b.height, b.time, len(b.included)) != (row.height, row.time, row.items) for _, b in copies):
            yield f"{where} is not as it was listed"


def batches_are_kept(facts):
    """a listed batch that the chain has not given up is served in the end, and with a chain by every builder"""
    yield from (text for height, text in _missing(facts) if height > facts.loss[0])


def no_batch_is_lost(facts):
    """nor is one missing that the chain has given up"""
    yield from (text for height, text in _missing(facts) if height <= facts.loss[0])


def _listed(facts):
    """(listing, the builders that must have its batch, its name) for each."""
    record = facts.record
    return [(row, facts.builders if record.chained else [row.builder], f"batch {row.height} of {facts.name(row.builder)}")
            for row in record.listings if record.chained or facts.disk_loss(row.builder, row.at, record.end) >= record.end]


def _missing(facts):
    last = {(d.builder, int(d.key)): d for d in facts.record.downloads if d.what == "batch"}
    for row, holders, where in _listed(facts):
        for builder in holders:
            answer = last.get((builder, row.height))
            # With no chain, a wiped builder counts from 1 again, and may not have had this one yet when it was last asked.
            if answer and answer.status != 200 and (facts.record.chained or answer.answered > row.at):
                yield row.height, f"{where} is missing from {facts.name(builder)} in the end"


CHECKS = [batches_verify, only_valid_items, timestamps, coverage_verifies, one_segment_per_name,
          segments_keep_their_seats, sealed_once, sealed_once_across_restarts, batches_never_change, batches_are_kept]
