"""Judges a timetable's record by the checks that need no deadline, so that the verdict holds on starved cores."""

from collections import Counter

from checks import applicable, evidence
from checks.facts import Facts
from record import Record
from summary import FAILED, PROMISE_OF, Result
from verdicts.facts import Miss

CHECKS = {
    # Nothing invalid.
    "batches_verify", "only_valid_items", "commits_verify", "bad_input_is_rejected", "only_aggregates", "links_keep_to_their_roles",
    # Nothing forked.
    "batches_never_change", "one_segment_per_name", "segments_keep_their_seats",
    # Nothing twice.
    "sealed_once", "sealed_once_across_restarts", "included_once",
    # Nothing false.
    "stories_are_true", "final_is_final", "expired_means_never_included", "refusals_are_explicit", "resending_succeeds", "no_false_alarm",
    "fates_are_true",
    # Nothing lost.
    "never_denied", "no_success_without_a_sync", "inclusions_are_found_again", "batches_are_kept", "no_batch_is_lost", "losses_are_real",
    "lost_batches_are_accounted_for", "damage_is_reported", "never_crashes",
    # The same of bundles.
    "bundles_are_whole", "bundles_are_answered", "repeated_bundles_are_safe", "bad_bundles_are_rejected", "early_answers_are_refusals",
    # The same of subscribers.
    "no_body_is_skipped_silently", "bodies_are_what_was_covered",
}  # fmt: skip
assert CHECKS <= PROMISE_OF.keys(), f"no such checks: {CHECKS - PROMISE_OF.keys()}"

LEAST_ACCEPTED = 0.1
MUST_BE_SEEN = ("bad submissions", "stories", "batches", "items sealed", "proofs on links", "statuses", "commits")


def judge(record: Record) -> Result:
    """It tries no forgery: each presumes a calm start, which starved nodes may not have had."""
    facts = Facts(record)
    found = {check: list(check(facts)) for check in applicable(facts) if check.__name__ in CHECKS}
    seen = evidence.counts(facts)
    blind = [f"no {what}" for what in MUST_BE_SEEN if seen.get(what) == 0]
    if len(facts.accepted) < LEAST_ACCEPTED * len(facts.valid):
        blind.append(f"only {len(facts.accepted)} of {len(facts.valid)} valid items were accepted")
    lines = [
        "seen: " + ", ".join(f"{count} {what}" for what, count in seen.items()),
        f"only safety was judged: {len(found)} checks",
        *(f"{FAILED}: {why}" for why in blind),
    ]
    misses = [Miss(PROMISE_OF[check.__name__], f"{check.__name__}: {check.__doc__}", text) for check, texts in found.items() for text in texts]
    return Result(record.scenario, lines, Counter(PROMISE_OF[check.__name__] for check in found), misses)


def was_kept(result: Result) -> bool:
    """Whether a timetable that was judged in full broke no check of safety."""
    broken = {miss.kind.partition(":")[0] for miss in result.misses}
    judged = any(line.endswith("doctored records") for line in result.lines)
    return judged and not broken & CHECKS
