"""Promise 5."""

from bisect import bisect_left

from record import Span

from .facts import CLOCK_SLACK, REFUSALS, SIX_TICKS, WINDOW, aged

ANSWER_WITHIN = 2000
OVERLOAD_GRACE = 5000
REFUSED_SHARE = 0.001
# A relay that lacks credit may say either. From outside, an overload's aftermath can't be told from a shortage.
CREDIT = {"over_rating", "no_credit", "relay_busy"}


def answered_in_time(facts):
    """a running relay answers every submission within 2 s"""
    for s in facts.record.submissions:
        due = s.sent + ANSWER_WITHIN
        missed = s.status == 0 or facts.lateness(due, s.answered) > 0
        if missed and facts.running(s.relay, s.sent, min(due, s.answered)):
            yield f"{facts.describe(s)}: status {s.status} after {s.answered - s.sent:.0f} ms"


def refusals_are_explicit(facts):
    """a valid item gets success or a documented refusal with Retry-After, even after a forgery of it"""
    for s in facts.valid:
        code = s.answer.get("code")
        refused = REFUSALS.get(code) == s.status and s.retry_after.isdigit() and "retry_after_ms" in s.answer
        if s.status and not s.succeeded and not refused and not aged(s):
            yield f"{facts.describe(s)}: {s.status} {s.answer}"


def resending_succeeds(facts):
    """a relay that has taken an item, confirmed or not, never turns it away while it lives"""
    for s in facts.valid:
        if s.status in (422, 429) and s.answered + CLOCK_SLACK < s.expiry:
            for first in facts.sent[s.id]:
                if (first.relay == s.relay and first.taken and first.answered < s.sent
                        and facts.disk_loss(s.relay, first.synced, s.answered) > s.answered):
                    yield f"{facts.describe(s)}: {s.answer.get('code')}"


def few_refusals(facts):
    """within the rating at most 0.1% are refused, and so from 6 ticks after an overload"""
    for start, end in [facts.healthy, *_aftermaths(facts)]:
        sent = [s for s in facts.valid if start <= s.sent and s.answered < end]
        codes = [s.answer["code"] for s in sent if s.answer.get("code") in REFUSALS]
        if len(codes) > REFUSED_SHARE * len(sent):
            yield f"{len(codes)} of {len(sent)} refused from {facts.clock(start)}: {sorted(set(codes))}"


def few_refusals_under_attack(facts):
    """with hostile members, floods, a clock that jumps or a slow builder, running relays refuse at most 0.1%"""
    sent = [s for s in facts.valid if facts.under_attack(s) and facts.running(s.relay, s.sent, s.answered)]
    codes = [s.answer["code"] for s in sent if s.answer.get("code") in REFUSALS and not (s.unconfirmed and s.ack == "replicated")]  # see few_unconfirmed
    if len(codes) > REFUSED_SHARE * len(sent):
        yield f"{len(codes)} of {len(sent)} refused: {sorted(set(codes))}"


def refusals_end(facts):
    """from 6 ticks after an overload, nothing at all is refused for want of credit"""
    for start, end in _aftermaths(facts):
        for s in facts.valid:
            if start <= s.sent and s.answered < end and s.answer.get("code") in CREDIT:
                yield f"{facts.describe(s)}: {s.answer.get('detail')}"


def _aftermaths(facts):
    """A window after each overload. If its sends ran behind the schedule, the next overload may end that early."""
    overloads = facts.record.overloads
    return [(span.end + SIX_TICKS, min([span.end + SIX_TICKS + WINDOW] + [later.start for later in overloads[i + 1:]]))
            for i, span in enumerate(overloads)]


def overload_is_held(facts):
    """in an overload the network accepts at most 125% of its rating, over any 10 s after the first 5"""
    yield from (f"from {facts.clock(start)}: {surely:.0%} of the rating" for start, surely, _ in overload_shares(facts) if surely > 1.25)


def overload_is_served(facts):
    """and at least 90%"""
    yield from (f"from {facts.clock(start)}: {perhaps:.0%} of the rating" for start, _, perhaps in overload_shares(facts) if perhaps < 0.9)


def lapses(facts):
    """The overloads that the clients failed to keep up, of which too little is left to judge."""
    return set(facts.record.overloads) - set(_unbroken_overloads(facts))


def overload_shares(facts):
    """(start, least, most) share of the rating accepted in each window: an item counts between send and answer.

    An unconfirmed item counts against the ceiling, since it is carried, and not towards the floor, since its client was refused.
    """
    rated = facts.record.genesis["rated_items_per_s"] * WINDOW / 1000
    sent, answered = _first_times(facts.taken)
    sent_well, answered_well = _first_times([s for s in facts.taken if s.succeeded])
    for span in _unbroken_overloads(facts):
        for start in range(int(span.start + OVERLOAD_GRACE), int(span.end - WINDOW), 100):
            end = start + WINDOW
            yield (start, (bisect_left(answered, end) - bisect_left(sent, start)) / rated,
                   (bisect_left(sent_well, end) - bisect_left(answered_well, start)) / rated)


def _first_times(submissions):
    firsts = {s.id: s for s in reversed(submissions)}.values()
    return sorted(s.sent for s in firsts), sorted(s.answered for s in firsts)


def _unbroken_overloads(facts):
    """The overloads, split wherever a busy machine kept the clients within the rating for a whole second."""
    sent = sorted(s.sent for s in facts.valid)
    for start, end in facts.record.overloads:
        for time in range(int(start), int(end) - 1000, 100):
            if bisect_left(sent, time + 1000) - bisect_left(sent, time) <= facts.record.genesis["rated_items_per_s"]:
                yield Span(start, time)
                start = time + 1000
        yield Span(start, end)


CHECKS = [answered_in_time, refusals_are_explicit, resending_succeeds, few_refusals]
OVERLOAD_CHECKS = [overload_is_held, overload_is_served, refusals_end]
