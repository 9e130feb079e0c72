"""What a subscriber to a builder's bodies is promised. The builder's other stream, which the rest of the checks judge, says what it covered."""

from itertools import pairwise

from record import NEVER
from spec.codec import TICK

from .facts import group

WRONG_CLOCKS = {"jump-ahead", "jump-back", "wake-ahead", "wake-behind"}


def no_body_is_skipped_silently(facts):
    """a subscriber gets each event once and in order, however often either end restarts, or else a gap that says what it missed"""
    for builder, frames in group(facts.record.frames, lambda frame: frame.builder).items():
        for before, frame in pairwise(frames):
            if not frame.follows(before):
                yield f"{facts.name(builder)} at {facts.clock(frame.at)}: {frame.name} {frame.cursor} follows {before.cursor}"


def bodies_are_what_was_covered(facts):
    """the bodies of a frame hash to exactly the IDs that the builder announced under its cursor"""
    announced = group(facts.record.announcements, lambda a: a.cursor)
    compared = [frame for frame in facts.record.frames if frame.name == "bodies" and frame.cursor in announced]
    if not compared:
        yield "no subscriber got a body"
    for frame in compared:
        if frame.items != [item for a in announced[frame.cursor] for item in a.items]:
            yield f"{facts.name(frame.builder)} at {facts.clock(frame.at)}: frame {frame.cursor} has other items"


def bodies_come_within_a_tick(facts):
    """99% of the bodies reach a subscriber within a tick of their coverage, at a builder that is neither paused nor starved"""
    came = {frame.cursor: frame.at for frame in facts.record.frames if frame.name == "bodies"}
    dates_hold = not any(fault.kind in WRONG_CLOCKS for fault in facts.record.faults)
    owed = late = 0
    for a in facts.record.announcements:
        covered = a.dated if dates_hold else a.at
        due = covered + TICK
        if due < facts.record.end and facts.running(a.builder, covered, due) and not facts.faults(covered, due, a.builder, {"starve"}):
            owed += len(a.items)
            late += len(a.items) * (facts.lateness(due, came.get(a.cursor, NEVER)) > 0)
    if late > owed / 100:
        yield f"{late} of {owed} came later, or never"


CHECKS = [no_body_is_skipped_silently, bodies_are_what_was_covered, bodies_come_within_a_tick]
