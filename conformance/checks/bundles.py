"""What is promised of a bundle as a whole. Its items are among the submissions too, where every other check judges them."""

from collections import Counter

from .admission import ANSWER_WITHIN
from .facts import CLOCK_SLACK, LEAST_LIFETIME, REFUSALS, group
from .stories import REJECTIONS


def bundles_are_whole(facts):
    """a bundle that is turned away leaves no trace, and the live items of any other travel together and in order"""
    segments = group(((item, a) for a in facts.record.announcements for item in a.items), lambda pair: pair[0])
    yield from _traces(facts, [b for b in good(facts) if b.turned_away])
    for b in unshared(facts):
        for a in {id(a): a for item in b.ids for _, a in segments[item]}.values():
            live = {item: None for item, expiry in zip(b.ids, b.expiries) if expiry > a.dated}
            if [item for item in a.items if item in live] != list(live):
                yield f"{_describe(facts, b)}: segment {a.name} at {facts.name(a.builder)} has a part, or another order"


def bundles_are_answered(facts):
    """a valid bundle gets each item's story in order, at the level that it asked for, or a refusal with Retry-After"""
    for b in good(facts):
        if b.succeeded:
            told = b.said.get("items", [])
            if [story["id"] for story in told] != b.ids or b.replicated and not all(story.get("replicated") or story["final"] for story in told):
                yield f"{_describe(facts, b)}: the stories are of other items, or not replicated"
        elif b.status and not _refused(b) and not _aged(b):
            yield _describe(facts, b)


def bundles_are_answered_in_time(facts):
    """a running relay answers every bundle within 2 s"""
    for b in facts.record.bundles:
        due = b.sent + ANSWER_WITHIN
        if (not b.status or facts.lateness(due, b.answered) > 0) and facts.running(b.relay, b.sent, min(due, b.answered)):
            yield f"{_describe(facts, b)}, after {b.answered - b.sent:.0f} ms"


def repeated_bundles_are_safe(facts):
    """an item of several bundles is included once, and a relay that has all of a live bundle never turns its upload away"""
    heights = Counter(item for item, _ in {(item, batch.height) for download, batch in facts.batches if download.what == "batch" for item in batch.included})
    for b in good(facts):
        if any(heights[item] > 1 for item in b.ids):
            yield f"{_describe(facts, b)}: an item is in two batches"
        if b.uploaded and b.status in (422, 429) and b.answered + CLOCK_SLACK < min(b.expiries) and all(_had(facts, b, item) for item in b.ids):
            yield _describe(facts, b)


def bad_bundles_are_rejected(facts):
    """a bundle with a bad proof or one bad item gets its documented code, and no item of it is covered or sealed"""
    bad = [b for b in facts.record.bundles if b.flaw]
    yield from _traces(facts, bad)
    for b in bad:
        if not b.status or _refused(b) and not b.unconfirmed or _aged(b):
            continue
        culprit = {"expired": min, "too-late": max}.get(b.flaw)
        if (b.status, b.said.get("code")) != REJECTIONS[b.flaw] or culprit and b.said.get("item") != culprit(zip(b.expiries, b.ids))[1]:
            yield _describe(facts, b)


def early_answers_are_refusals(facts):
    """an answer that comes in place of 100 Continue is a refusal with Retry-After"""
    for b in facts.record.bundles:
        if b.status and not b.uploaded and (b.taken or not _refused(b)):
            yield _describe(facts, b)


def good(facts):
    return [b for b in facts.record.bundles if not b.flaw]


def unshared(facts):
    """The valid bundles that have no item in common with a different one."""
    uses = Counter(item for ids in {tuple(b.ids) for b in good(facts)} for item in ids)
    return [b for b in good(facts) if all(uses[item] == 1 for item in b.ids)]


def counts(facts):
    bundles = facts.record.bundles
    return {
        "bundles logged": sum(b.succeeded and not b.replicated for b in bundles),
        "bundles replicated": sum(b.replicated for b in bundles),
        "bundles that overlap": len(good(facts)) - len(unshared(facts)),
        "bundles that asked first": sum(b.asked_first and b.status > 0 for b in bundles),
        "bad bundles": sum(bool(b.flaw and b.status) for b in bundles),
    }


def _traces(facts, bundles):
    traced = {item for item, _ in facts.covered} | {item for _, batch in facts.batches for item in batch.entries}
    for b in bundles:
        if found := traced.intersection(b.ids) - facts.sent.keys():
            yield f"{_describe(facts, b)}: {len(found)} of them are covered or sealed"


def _had(facts, b, item):
    return any(s.relay == b.relay and s.taken and s.answered < b.sent and facts.disk_loss(b.relay, s.synced, b.answered) > b.answered
               for s in facts.sent.get(item, ()))


def _refused(b):
    return REFUSALS.get(b.said.get("code")) == b.status and b.retry_after.isdigit() and "retry_after_ms" in b.said


def _aged(b):
    """Whether it was rejected for an item that it names, and that item had indeed too little time left."""
    expiry = dict(zip(b.ids, b.expiries)).get(b.said.get("item"))
    return (b.status, b.said.get("code")) == (422, "expires_too_soon") and expiry and expiry - b.answered - CLOCK_SLACK < LEAST_LIFETIME


def _describe(facts, b):
    return f"{b.flaw or 'valid'} bundle of {len(b.ids)} items, sent to relay {b.relay} at {facts.clock(b.sent)}: {b.status} {b.said.get('code', '')}"


CHECKS = [bundles_are_whole, bundles_are_answered, bundles_are_answered_in_time, repeated_bundles_are_safe, bad_bundles_are_rejected, early_answers_are_refusals]
