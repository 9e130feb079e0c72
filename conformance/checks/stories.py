"""Promise 2 as a client sees it: what relays accept, and what they say of it afterwards."""

from acks import is_a_copy
from record import NEVER, Story
from spec.codec import TICK

from .delivery import returned
from .facts import ATTACKS, CLOCK_SLACK, DOWN, REFUSALS, SIX_TICKS, aged, group

HORIZON = 130_000  # ms
FIND_OUT = 2 * SIX_TICKS  # three searches, each of which is given up after 4 ticks. The documents give no deadline

REJECTIONS = {
    "forged": (422, "bad_proof"), "borrowed-proof": (422, "bad_proof"), "altered": (422, "bad_proof"),
    "wrong-network": (422, "wrong_network"), "truncated": (400, "truncated"), "oversized": (413, "oversized"),
    "expired": (422, "expires_too_soon"), "too-soon": (422, "expires_too_soon"), "too-late": (422, "expires_too_late"),
}


def bad_input_is_rejected(facts):
    """bad input is never accepted, and gets its documented code"""
    for s in facts.record.submissions:
        code = s.answer.get("code")
        # The expiry is checked before the proof, and a client that was held up may have let it come too near.
        excused = (s.flaw == "too-soon" or REJECTIONS.get(s.flaw) == (422, "bad_proof")) and aged(s)
        if s.flaw and s.status and code not in REFUSALS and not excused and (s.status, code) != REJECTIONS[s.flaw]:
            yield f"{s.flaw} {facts.describe(s)}: {s.status} {code}"


def never_denied(facts):
    """a relay that kept its disk never denies an item that it accepted"""
    for story, loss in denials(facts):
        if loss == NEVER:
            yield f"{_where(facts, story)}: {story.status}"


def denials(facts):
    """(story, when the disk that had the item was lost or damaged) for each that denies an accepted item."""
    for (relay, item), stories in _told(facts).items():
        acknowledged = max((s.answered for s in facts.sent.get(item, ()) if s.relay == relay and s.taken
                            and s.answer.get("state") != "included"), default=NEVER)
        for story in stories:
            denied = story.status not in (0, 200, 503) or story.answer.get("state") == "lost"
            if denied and acknowledged < story.sent:
                yield story, facts.disk_loss(relay, acknowledged, story.answered)


def no_success_without_a_sync(facts):
    """while its syncs fail or hang, a relay accepts nothing new"""
    for s in unsyncable(facts):
        if s.taken and s.answer.get("state") != "included":
            yield facts.describe(s)


def unsyncable(facts):
    """The items that a relay was first sent, and answered for, while it could not sync."""
    return [s for outage in facts.record.outages for s in facts.valid
            if s.relay == outage.node and s.answered < outage.end
            and all(outage.start < other.sent for other in facts.sent[s.id] if other.relay == s.relay)]


def stories_are_true(facts):
    """a story has the item's ID and expiry, never expires early, and agrees with the chain"""
    for stories in _told(facts).values():
        for story in stories:
            if story.status == 200 and (lie := _lie(facts, story, stories)):
                yield f"{_where(facts, story)}: {lie}: {story.answer}"


def _lie(facts, story, stories):
    answer, batch, expiry = story.answer, facts.inclusion.get(story.id), facts.sent[story.id][0].expiry
    if (answer["id"], answer["expiry_ms"]) != (story.id, expiry) and not (answer["id"] == story.id and _by_its_tag(facts, story)):
        return "it is of another item"
    if (answer["state"] == "included" or "height" in answer) and not (answer["state"] == "included" and answer["final"]):
        return "it tells of an inclusion that is not final"
    if answer["state"] == "included":
        return None if answer["height"] == (batch.height if batch else facts.unseen.get(story.id)) else "the chain disagrees"
    if answer["state"] in ("expired", "undecided") and story.answered + CLOCK_SLACK < expiry and not _in_doubt_since(facts, story, stories):
        return "it expired early"
    if answer["state"] == "expired" and (batch or story.id in facts.unseen or not answer["final"] or not facts.record.chained):
        return "it is expired without the chain's verdict"
    if answer["final"] and answer["state"] != ("expired" if facts.record.chained else "undecided"):
        return "it is final and wrong"
    return None


def _by_its_tag(facts, story):
    """Whether it tells no expiry, of an included item whose bytes may have gone from the relay and from the builders."""
    forgot = lambda node: facts.disk_loss(node, None, story.answered) < NEVER
    return ((story.answer["expiry_ms"], story.answer["state"], story.answer["final"]) == (0, "included", True)
            and story.answer["height"] <= facts.loss[0] and any(map(forgot, facts.builders))
            and (forgot(story.relay) or not any(s.taken for s in facts.sent[story.id] if s.relay == story.relay)))


def _in_doubt_since(facts, story, stories):
    """When a relay took the item as undecided, if it says so still and has told nothing else of it since; or None."""
    if facts.record.chained and story.answer.get("state") == "undecided" and not story.answer["final"]:
        return next((s.answered for s in facts.sent[story.id] if s.relay == story.relay and s.sent <= story.answered and s.taken
                     and s.answer.get("state", "undecided") == "undecided" and _may_doubt(facts, s)
                     and not any(s.answered < t.sent and t.answered < story.sent and t.status == 200 and t.answer["state"] != "undecided" for t in stories)), None)
    return None


def _may_doubt(facts, s):
    """Whether a submission came to a relay that had just started, or was answered after a batch had the item from another.

    This goes by no deadline. doubts_follow_finality asks whether that batch was final in time.
    """
    batch = facts.inclusion.get(s.id)
    return _just_started(facts, s) or bool(batch) and batch.time < s.answered and is_a_copy(s, facts.sent[s.id], facts.finalized.get(batch.height, NEVER))


def _just_started(facts, s):
    return s.sent <= facts.life(s.relay, s.answered).start + HORIZON


def _was_final(facts, s):
    """Whether builders called its batch final within a tick of the answer. A fault may have kept them from that, though the relay knew."""
    listed = facts.first_listed.get(facts.inclusion[s.id].height, NEVER)
    hindered = any(_hinders(facts, fault, s.relay) for fault in facts.faults(s.answered - SIX_TICKS, s.answered + TICK))
    return hindered or facts.lateness(s.answered + TICK, listed) <= 0


def doubts_follow_finality(facts):
    """a relay that has not just started takes a live item as undecided only once its batch is final"""
    for s in facts.accepted:
        if s.answer["state"] == "undecided" and s.answered + CLOCK_SLACK < s.expiry and s.id in facts.inclusion:
            if not _just_started(facts, s) and not _was_final(facts, s):
                yield facts.describe(s)


def doubts_end(facts):
    """a relay that took a live item as undecided finds out within 12 ticks of being able to ask the builders"""
    for stories in _told(facts).values():
        for story in stories:
            if (since := _in_doubt_since(facts, story, stories)) and story.answered + CLOCK_SLACK < story.answer["expiry_ms"]:
                if facts.lateness(_able_to_ask(facts, story.relay, since) + FIND_OUT, story.sent) > 0:
                    yield f"{_where(facts, story)}: undecided since {facts.clock(since)}"


def _hinders(facts, fault, relay):
    """Whether a fault is on a relay or on any builder, or may part them."""
    return fault.kind not in ATTACKS and (fault.kind in ("cut", "sever") or bool(set(fault.nodes) & {relay, *facts.record.builders}))


def _able_to_ask(facts, relay, since):
    """The first time from which, for that long, no fault is on a relay or on any builder, or parts them."""
    for fault in sorted(facts.record.faults, key=lambda fault: fault.start):
        struck = set(fault.nodes) & {relay, *facts.record.builders}
        if _hinders(facts, fault, relay) and fault.start <= since + FIND_OUT:
            since = max(since, fault.end, *(returned(facts, node, fault.end) for node in struck if fault.kind in DOWN))
    return since


def expired_means_never_included(facts):
    """no submission of an included item is rejected as expired"""
    for s in facts.record.submissions:
        if s.answer.get("code") == "expired" and (s.id in facts.inclusion or s.id in facts.unseen):
            yield facts.describe(s)


def inclusions_are_found_again(facts):
    """a relay that has lost its disk denies no item that it had told as finally included"""
    for stories in _told(facts).values():
        told = next((s for s in stories if s.status == 200 and s.answer["final"] and s.answer["state"] == "included"), None)
        for story in stories if told else ():
            if told.answered < story.sent and story.status in (200, 404) and story.answer.get("state") != "included":
                yield f"{_where(facts, story)}: {story.status} {story.answer}"


def final_is_final(facts):
    """a final story never changes"""
    for (relay, _), stories in _told(facts).items():
        final = None
        for story in (s for s in stories if s.status == 200):
            if final and facts.disk_loss(relay, final.answered, story.answered) < NEVER:
                final = None
            if final and final.answered < story.sent and _ending(story) != _ending(final):
                yield f"{_where(facts, story)}: {final.answer} became {story.answer}"
            if not final and story.answer["final"]:
                final = story


def stories_end(facts):
    """once every node is back, the story of every item that was taken becomes final"""
    yield from (text for doubtful, text in _left_open(facts) if not doubtful)


def stories_end_after_a_loss(facts):
    """and so it does if a lost batch may have had the item"""
    yield from (text for doubtful, text in _left_open(facts) if doubtful)


def _left_open(facts):
    for (relay, item), stories in _told(facts).items():
        last, taken = stories[-1], any(s.relay == relay and s.taken for s in facts.sent[item])
        if taken and not (last.status == 404 or last.answer.get("final") or relay in facts.gone):
            yield last.answer.get("state") == "undecided" and facts.sent[item][0].expiry <= facts.loss[1], f"{_where(facts, last)}: {last.answer}"


def _told(facts):
    """All that each relay said of each item, acknowledgements included, in order."""
    acknowledgements = [Story(s.id, s.relay, s.sent, s.answered, 200, s.answer) for s in facts.accepted]
    stories = sorted(acknowledgements + facts.record.stories, key=lambda story: story.answered)
    return group(stories, lambda story: (story.relay, story.id))


def _ending(story):
    return story.answer["state"], story.answer["final"], story.answer.get("height")


def _where(facts, story):
    return f"{story.id[:12]} at relay {story.relay}, {facts.clock(story.sent)}"


CHECKS = [bad_input_is_rejected, never_denied, stories_are_true, final_is_final]
CHAIN_CHECKS = [stories_end, doubts_end, doubts_follow_finality, expired_means_never_included, inclusions_are_found_again]
