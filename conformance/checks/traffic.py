"""Promise 4, and the bounds on bytes and links, from what the tap saw."""

from collections import Counter
from typing import NamedTuple

from spec.codec import TICK
from spec.commitments import sha256
from spec.seats import fan_in, phase

from .facts import SIX_TICKS, WINDOW, group, overlap


class Bounds(NamedTuple):
    set_bytes: int
    relay_in: float
    relay_in_troubled: float
    relay_out: float


ONE_MESH, SHARDS = Bounds(32_000, 8.9e6, 13e6, 20e6), Bounds(4_000, 1.9e6, 4e6, 3.1e6)
BUILDER_IN = 45e6
EARLY = 50  # a node may tick a little before its phase
WHOLE_SET_BYTES = 5  # for each segment
RELAY_LINKS, RELAY_LINKS_TROUBLED, BUILDER_LINKS = 8, 12, 2


def bounds(facts):
    return SHARDS if facts.sharded else ONE_MESH


def patches(facts):
    """The flows from one builder to another."""
    return [flow for flow in facts.links if min(flow.sender, flow.receiver) in facts.record.builders]


def one_proof_per_tick(facts):
    """at most n+1 proofs go from one node to another, builders too, in any n ticks, over all their connections"""
    for (sender, receiver), flows in group(facts.links, lambda f: (f.sender, f.receiver)).items():
        # Proofs i and j are too close if t[j] - t[i] < (j - i - 1) ticks. `soonest` is that bound over all i.
        soonest = 0
        for time in sorted(time for flow in flows for time, _ in flow.proofs):
            if time < soonest:
                yield (f"{facts.name(sender)} to {facts.name(receiver)} at {facts.clock(time)}: "
                       f"{soonest - time:.0f} ms too soon")
                soonest = 0
            soonest = max(soonest + TICK, time - overlap(facts.record.tap_stalls, time - SIX_TICKS, time))


def only_aggregates(facts):
    """links carry well-formed messages and no item's proof; sampled proofs verify for the set offered or exported"""
    item_proofs = {s.proof_start for s in facts.record.submissions}
    for flow in facts.links:
        where = f"{facts.name(flow.sender)} to {facts.name(flow.receiver)}, from {facts.clock(flow.start)}"
        yield from (f"{where}: {error}" for error in flow.errors)
        if any(start in item_proofs for _, start in flow.proofs):
            yield f"{where}: an item's proof"
        for cutoff, heads, digest in flow.samples + flow.striped:
            proof = facts.domain.aggregate_proof({(tick, shard): bytes.fromhex(root) for tick, shard, root in heads}, cutoff)
            if sha256(proof).hex() != digest:
                yield f"{where}: a proof that does not verify"


def links_keep_to_their_roles(facts):
    """a relay hears and tells only of its own shard; only its own column is exported, to or from a builder, which proves it nothing else"""
    for flow in facts.links:
        where = f"{facts.name(flow.sender)} to {facts.name(flow.receiver)}, from {facts.clock(flow.start)}"
        homes = {facts.seats[node][0] for node in (flow.sender, flow.receiver) if node in facts.seats}
        if homes and len(homes | set(flow.shards)) > 1:
            yield f"{where}: shards {sorted(homes | set(flow.shards))}"
        if homes and (flow.backfills or len(flow.proofs) > len(flow.exports) and flow.sender not in facts.seats):
            yield f"{where}: what is only for a link between builders"
        relays = [node for node in (flow.sender, flow.receiver) if node in facts.seats]
        exported = {tuple(seat) for export in flow.exports for seat in export}
        if relays and flow.exports and (len(relays) > 1 or exported - {tuple(facts.seats[relays[0]])}):
            yield f"{where}: an export of seats {sorted(exported)}"


def set_encoding(facts):
    """set encoding keeps its bound on a link in each of its sender's ticks, but for one whole set in a catch-up, at 5 B a segment"""
    for flow in facts.links:
        began, spared = phase(facts.record.genesis, flow.sender) - EARLY, False
        for start, messages in group(flow.encoding, lambda m: (m[0] - began) // TICK * TICK + began).items():
            size = sum(size for _, size, _ in messages)
            if size <= bounds(facts).set_bytes:
                continue
            whole = max((size for _, size, cells in messages if size <= WHOLE_SET_BYTES * cells), default=0)
            if spared or size - whole > bounds(facts).set_bytes or not _catching_up(facts, start, start + TICK):
                yield f"{facts.name(flow.sender)} to {facts.name(flow.receiver)} at {facts.clock(start)}: {size} B"
            spared = True


def byte_rates(facts):
    """bytes at the socket stay within their bounds over any 10 s outside catch-up"""
    for node, direction, start, rate in rates(facts):
        healthy = start + WINDOW <= facts.healthy[1]
        if node in facts.record.builders:
            bound = BUILDER_IN if healthy and direction == "in" else None
        elif direction == "in":
            bound = bounds(facts).relay_in if healthy else bounds(facts).relay_in_troubled
        else:
            bound = bounds(facts).relay_out if healthy else None
        if bound and rate > bound:
            yield f"{facts.name(node)}, {direction}, from {facts.clock(start)}: {rate / 1e6:.1f} MB/s"


def rates(facts):
    """(node, direction, start, bytes a second) for each 10 s window, in steps of a tick. Catch-up counts as nothing."""
    record, ticks = facts.record, Counter()
    for flow in record.flows:
        if (flow.sender in record.relays or flow.receiver in record.relays) and flow.sender not in record.hostile:
            for time, size in flow.reads:
                ticks[flow.sender, "out", time // TICK] += size
                ticks[flow.receiver, "in", time // TICK] += size
    span = range(int(record.start // TICK), int(record.end // TICK))
    counted = [not _catching_up(facts, tick * TICK, (tick + 1) * TICK) for tick in span]
    for node in record.honest(facts.lives):
        for direction in ("in", "out"):
            series = [ticks[node, direction, tick] * counts for tick, counts in zip(span, counted)]
            for i, tick in enumerate(span):
                yield node, direction, tick * TICK, sum(series[i:i + WINDOW // TICK]) * 1000 / WINDOW


def link_counts(facts):
    """a relay links to at most 8 relays, 12 during repair, and 2 builders"""
    for relay, flows in group((f for f in facts.links if f.beats and f.sender in facts.seats), lambda f: f.sender).items():
        for time in range(int(facts.healthy[0]), int(facts.record.end), TICK):
            peers = {f.receiver for f in flows if f.beats[0] < time - TICK and time + TICK < f.beats[-1]}
            builders = len(peers & set(facts.record.builders))
            most = RELAY_LINKS if time < facts.healthy[1] else RELAY_LINKS_TROUBLED
            if len(peers) - builders > most or builders > BUILDER_LINKS:
                yield f"{facts.name(relay)} at {facts.clock(time)}: {sorted(peers)}"


def few_inputs(facts):
    """in a healthy network a relay is sent the proofs of only as many peers as its fan-in"""
    start, end = facts.healthy
    for relay, flows in group((f for f in facts.links if f.receiver in facts.seats), lambda f: f.receiver).items():
        proofs = sum(start <= time < end for flow in flows for time, _ in flow.proofs)
        if proofs > fan_in(facts.record.genesis) * ((end - start) // TICK + 2):
            yield f"{facts.name(relay)}: {proofs} proofs in {(end - start) / TICK:.0f} ticks"


def _catching_up(facts, start, end):
    returns = [fault.end for fault in facts.record.faults] + [life.ready for life in facts.record.lives]
    return any(time < end and start < time + SIX_TICKS for time in returns)


CHECKS = [one_proof_per_tick, only_aggregates, links_keep_to_their_roles, set_encoding, byte_rates, link_counts, few_inputs]
