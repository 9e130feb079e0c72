"""Turns a record of either kind into a Result: the promises that it breaks, and the figures that say how much that rests on."""

from collections import Counter

import doctor
import verdicts
from checks import admission, applicable, delivery, evidence, traffic
from checks.facts import REFUSALS, Facts
from record import Record
from spec.codec import TICK
from summary import FAILED, PROMISE_OF, Result
from verdicts.facts import Miss
from verdicts.forgeries import unnoticed


def judge(record):
    return _judge_timetable(record) if isinstance(record, Record) else _judge_script(record)


def _judge_script(record):
    facts = verdicts.facts.Facts(record)
    misses = [miss for check in verdicts.CHECKS for miss in check(facts)]
    if abs(jump := getattr(record, "jump", 0)) > 1:
        return Result(record.name, [f"{FAILED}: this machine's clock jumped by {jump:.1f} s, so the record proves nothing"])
    busy = sorted(share for _, share in record.busy)
    lines = [f"{len(record.sends)} submissions, {len(record.asks)} questions, {len(record.lives)} processes in {(record.end - record.start) / 1000:.0f} s; "
             f"the cores were {sum(busy) / len(busy):.0%} busy, and {busy[-1]:.0%} at most; the checker stalled for {facts.stalled(record.start, record.end):.0f} ms"]
    lines += [f"{FAILED}: {why}" for why in unnoticed(facts, misses)]
    lines += facts.figures + record.notes + [f"{n} {what}" for what, n in facts.seen.items() if isinstance(what, str)]
    return Result(record.name, lines, facts.seen, misses, _for_replicated(facts))


def _judge_timetable(record):
    """Busy cores excuse nothing here. Every check must also catch its forgeries."""
    facts = Facts(record)
    found = {check: list(check(facts)) for check in applicable(facts)}
    forgeries = [(forgery, check) for forgery, check in doctor.FORGERIES if check in found]
    blind = [f"{check.__name__} has no forgery" for check in set(found) - {check for _, check in forgeries}]
    blind += [f"{check.__name__} missed {forgery.__name__}" for forgery, check in forgeries if not doctor.is_caught(forgery, check, facts, found[check])]
    blind += found.pop(evidence.enough_was_seen)
    lines = [*_figures(facts), f"{len(found)} checks, tried on {len(forgeries)} doctored records", *(f"{FAILED}: {why}" for why in blind)]
    misses = [Miss(PROMISE_OF[check.__name__], f"{check.__name__}: {check.__doc__}", text) for check, texts in found.items() for text in texts]
    return Result(record.scenario, lines, Counter(PROMISE_OF[check.__name__] for check in found), misses, _for_replicated(facts))


def _for_replicated(facts):
    return sum(s.ack == "replicated" for s in facts.valid)


def _figures(facts):
    record = facts.record
    yield "faults: " + _listed(Counter(fault.kind for fault in record.faults))
    yield "seen: " + _listed(evidence.counts(facts))
    yield "refused: " + _listed(Counter(s.answer["code"] for s in facts.valid if s.answer.get("code") in REFUSALS))
    yield "pairs: " + _listed(delivery.tally(facts))
    waits = sorted(wait for _, wait in delivery.healthy_waits(facts)) or [0]
    inflow = max(rate for node, way, _, rate in traffic.rates(facts) if node in record.relays and way == "in")
    yield (f"healthy p99 wait {waits[len(waits) * 99 // 100] / TICK:.1f} ticks; "
           f"slowest return {max(life.ready - life.start for life in record.lives) / 1000:.1f} s; "
           f"most into a relay {inflow / 1e6:.1f} MB/s; {len(record.flows) // 2} connections between nodes")
    yield f"proofs between builders: {sum(len(flow.proofs) for flow in traffic.patches(facts))}"
    if shares := list(admission.overload_shares(facts)):
        yield f"overload: {min(s[2] for s in shares):.0%} to {max(s[1] for s in shares):.0%} of the rating accepted"
    stalls = [span.end - span.start for span in record.stalls + record.tap_stalls]
    yield f"the checker stalled for {sum(stalls):.0f} ms in all, {max(stalls, default=0):.0f} ms at most"


def _listed(counts):
    return ", ".join(f"{count} {what}" for what, count in counts.items()) or "none"
