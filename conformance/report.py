"""Turns a record into results, and into the figures that say how much they rest on."""

from collections import Counter
from typing import NamedTuple

import doctor
from checks import admission, applicable, delivery, evidence, traffic
from checks.facts import REFUSALS, Facts
from spec.codec import TICK

EXAMPLES = 4


class Result(NamedTuple):
    name: str
    violations: list

    def __str__(self):
        lines = [f"{'FAIL' if self.violations else 'ok  '}  {self.name}"]
        lines += [f"        {line}" for line in self.violations[:EXAMPLES]]
        if len(self.violations) > EXAMPLES:
            lines.append(f"        and {len(self.violations) - EXAMPLES} more")
        return "\n".join(lines)


def judge(record):
    """Returns the figures, as lines, and the results."""
    facts = Facts(record)
    checks = applicable(facts)
    found = {check: list(check(facts)) for check in checks}
    results = [Result(f"{check.__name__}: {check.__doc__}", found[check]) for check in checks]
    forgeries = [(forgery, check) for forgery, check in doctor.FORGERIES if check in checks]
    missed = [f"{check.__name__} has no forgery" for check in set(checks) - {check for _, check in forgeries}]
    missed += [f"{check.__name__} missed {forgery.__name__}" for forgery, check in forgeries
               if not doctor.is_caught(forgery, check, facts, found[check])]
    results.append(Result(f"the checks catch {len(forgeries)} doctored records", missed))
    return list(_figures(facts)), results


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
