"""Nodes stay up, admit the rating, and keep to their bounds."""

from bisect import bisect_left
from collections import Counter, defaultdict
from collections.abc import Iterator
from functools import cache
from math import ceil
from typing import Any

from checks.facts import REFUSALS
from checks.traffic import BUILDER_IN, BUILDER_LINKS, ONE_MESH, RELAY_LINKS_TROUBLED
from spec.commitments import sha256

from .facts import SIX, TICK, Facts, Miss, group

FAR_OVER, FAR_UNDER = 2.75, 0.6  # of the rating. No mark excuses a miss beyond these
RELAY_MEMORY, BUILDER_MEMORY = 250e6, 2e9
# From docs/operations.md: a few seconds of uploads, and a story for each item; and 7 MB for each second of batches, for at least 130 s.
UPLOAD_BYTES, STORY_BYTES, BUILDER_DISK_PER_S = 132e3, 1e3, 7e6
RELAY_DISK_FIXED = 20e6  # its log is deleted by whole files of 8 MiB
PIECES_BYTES = 64 << 20  # of old batches
PIECES_MS = 600_000  # of blocks, whose pieces stay beyond that
WITH_NOTICE = 1.25  # a batch is dealt with its notice, which has 17 bytes for a segment's 80


def recent_pieces(j: Any) -> float:
    """The most that a relay is dealt in PIECES_MS of the run's blocks, if each builder deals to it. A third of a group rebuild a batch."""
    blocks = min(len(j.heard), 3 * PIECES_MS // (2 * max(1, j.interval)))  # a block may be a third early
    sizes = sorted((len(j.r.files[key]) for key in {a.said for a in j.ok("file")}), reverse=True)
    unseen = sizes[:1] * len(j.unseen)  # each is taken to be as large as the largest
    return float(WITH_NOTICE * sum((unseen + sizes)[:blocks]) * len(j.builders) / ceil(min(16, len(j.relays)) / 3))


def nodes(j):
    """Promises 15, 16 and 43."""
    r = j.r
    for life in r.lives:
        j.seen.update([15, 16])
        if life.crashed:
            yield Miss(16, "a crash, or no end on SIGTERM", f"{j.name(life.node)} by {j.t(life.end)}")
        start = max([life.start] + [f.end for f in j.faults(life.start, life.start + 10_000, life.node, {"cut", "pause", "disk", "prover"})])
        start = max([start] + [min((l.start for l in j.lives[n] if l.end > life.start), default=0) for n in (*j.relays, *j.builders)
                               if not any(j.up(relay, life.start + 1) for relay in j.relays if relay != life.node)])
        if min(life.ready, life.end) - start > 10_000:
            yield Miss(15, "not ready in 10 s", f"{j.name(life.node)} started at {j.t(life.start)}, ready {j.t(life.ready)}", j.starved(start, start + 10_000))
    trouble = sorted([(f.start, f.end) for f in r.faults] + [(a.end, b.start) for lives in j.lives.values() for a, b in zip(lives, lives[1:])])
    for s in r.statuses:
        said = s.said
        j.seen[43] += 1
        if not said["ready"] and s.sent > r.start and "left the roster" not in said["not_ready"] and not any(a <= s.answered and s.sent < b + 10_000 for a, b in trouble):
            yield Miss(15, "not ready, 10 s after every fault: " + said.get("not_ready", "")[:20], f"{j.where(s)}: {said.get('not_ready')}", j.starved(s.sent - SIX, s.sent))
        forked = len(j.heard) > len(j.stands)
        alarms = {"a ban": [ban for ban in said.get("bans", []) + said.get("banned_by", []) if ban["peer"] not in j.hostile],
                  "a twin": set(said.get("twins", ())).difference(j.hostile), "a fork": not forked and said.get("chain", {}).get("fork"),
                  "damage": said["disk_damage"] and all(life.disk == "kept" for life in j.lives[s.node] if life.start < s.answered)}
        yield from (Miss(43, alarm, f"{j.where(s)}: {text}") for alarm, text in alarms.items() if text)


def admission(j):
    """Promises 21 to 23."""
    r, rating = j.r, j.r.genesis["rated_items_per_s"]
    # An unconfirmed item is carried, so it counts against the ceiling; its client was refused, so not towards the floor.
    sent, synced = first_times(s for s in j.valid if s.taken)
    sent_well, synced_well = first_times(s for s in j.valid if s.succeeded)
    spans = []
    heard = sorted(s.sent for s in j.valid if s.taken or s.status and j.running(s.node, s.sent, s.sent))  # the load of a dead, starting or paused relay is none
    for start, end in r.overloads:
        spans.append((spans.pop()[0], end) if spans and start - spans[-1][1] < SIX else (start, end))
    ratings = [(0, rating), *r.raises]
    sides = [(max(start, since), min(end, until), rated) for start, end in spans
             for (since, rated), until in zip(ratings, [at for at, _ in r.raises] + [end], strict=True)]
    for start, end, rating in sides:
        shares = [(t, (bisect_left(synced, t + 10_000) - bisect_left(sent, t)) / rating / 10, (bisect_left(sent_well, t + 10_000) - bisect_left(synced_well, t)) / rating / 10)
                  for t in range(int(start) + 5000, int(end) - 10_000, 50) if not j.faults(t - SIX, t + 10_000, kinds={"cut"})]
        if shares:
            j.seen.update({21: len(shares), 22: len(shares)})
            owed, full = ([s for s in shares if bisect_left(heard, s[0] + 10_000) - bisect_left(heard, s[0]) > least * rating] for least in (12.5, 10))
            high, low = max(shares, key=lambda s: s[1]), min(owed or full or shares, key=lambda s: s[2])
            j.figures.append(f"an overload from {j.t(start)} was accepted at {low[2]:.0%} to {high[1]:.0%} of a rating of {rating}")
            if high[1] > 1.25:
                yield Miss(21, "far " * (high[1] > FAR_OVER) + f"over 125% of a rating of {rating}", f"{high[1]:.0%} in the 10 s from {j.t(high[0])}")
            if low[2] < 0.9:
                yield Miss(22, "far " * (low[2] < FAR_UNDER) + f"under 90% of a rating of {rating}", f"{low[2]:.0%} in the 10 s from {j.t(low[0])}", j.starved(low[0], low[0] + 10_000))
            short = [(t, share) for t, _, share in shares if share < 0.9 * min(1, (bisect_left(heard, t + 10_000) - bisect_left(heard, t)) / rating / 10)]
            for t, share in short[:low[2] >= 0.9]:
                yield Miss(22, f"not 90% of what was offered, at a rating of {rating}", f"{share:.0%} of the rating in the 10 s from {j.t(t)}", j.starved(t, t + 10_000))
    offered, rating = sorted(s.sent for s in j.valid), r.genesis["rated_items_per_s"]
    calm = [s for s in j.valid if s.status and s.sent > r.start + 10_000 and not any(a <= s.answered and s.sent < b + SIX for a, b in spans)
            and j.running(s.node, s.sent - 2000, s.answered + 3000) and not j.faults(s.sent - 2000, s.answered, s.node, {"cut", "disk", "prover", "app", "drain"})
            and 2 * sum(j.up(n, s.sent) for n in j.relays) > r.relays
            and (rating >= 100 or bisect_left(offered, s.sent) - bisect_left(offered, s.sent - SIX) <= 1.25 * 3 * rating)]
    j.seen[23] += len(calm)
    refused = [s for s in calm if s.said.get("code") in REFUSALS and (j.healthy or not s.unconfirmed or s.ack == "logged")]  # see replicas.unconfirmed
    for s in refused if len(refused) > len(calm) / 1000 else [s for s in refused if s.said["code"] == "over_rating"]:
        yield Miss(23, f"`{s.said['code']}` within the rating", f"{j.where(s)} ({len(refused)} of {len(calm)}): {s.said['detail'][:70]}", j.starved(s.sent - SIX, s.answered))


def first_times(sends):
    """When each item was first sent, and when it was synced, each in order."""
    firsts = {s.id: s for s in reversed(list(sends))}.values()
    return sorted(s.sent for s in firsts), sorted(s.synced for s in firsts)


def traffic(j):
    """Promise 18."""
    own = {s.proof_start for s in j.r.sends}
    for (sender, receiver), flows in group(j.r.flows, lambda flow: flow[:2]).items():
        proofs, soonest = sorted(proof for flow in flows for proof in flow[2]), 0
        j.seen[18] += len(proofs)
        for time, start in proofs:
            if time < soonest or start in own:
                yield Miss(18, "too many proofs, or an item's", f"{j.name(sender)} to {j.name(receiver)} at {j.t(time)}", j.starved(time - SIX, time))
                soonest = 0
            soonest = max(soonest + TICK, time - j.stalled(time - SIX, time))


def stripes(j: Facts) -> Iterator[Miss]:
    """Promise 18: the stripes that a builder deals rebuild an Export, and its proof is of that Export."""
    proof_of = cache(lambda cutoff, heads: sha256(j.domain.aggregate_proof({(tick, shard): bytes.fromhex(root) for tick, shard, root in heads}, cutoff)).hex())
    for sender, receiver, samples in j.r.striped:
        j.seen["proofs of striped exports were checked"] += len(samples)
        if any(proof_of(cutoff, tuple(map(tuple, heads))) != digest for cutoff, heads, digest in samples):
            yield Miss(18, "a striped export's proof does not verify", f"{j.name(sender)} to {j.name(receiver)}")
    if j.r.stripes_are_due:
        yield from (Miss(18, "a malformed message", f"{j.name(sender)} to {j.name(receiver)}: {error}") for sender, receiver, _, errors in j.r.flows for error in errors)
        if not j.r.striped:
            yield Miss(18, "nothing was tried", "no export went in stripes")


def bounds(j):
    """Promise 19. But for a relay's disk these are the bounds of the full size, so a small network shows only a gross excess."""
    for node, samples in group(j.r.memory, lambda sample: sample[0]).items():
        j.seen[19] += 1
        _, at, peak = max(samples, key=lambda sample: sample[2])
        if peak > (RELAY_MEMORY if node in j.relays else BUILDER_MEMORY):
            yield Miss(19, "memory", f"{j.name(node)} had taken {peak / 1e6:.0f} MB by {j.t(at)}")
    uploads = group(j.taken.values(), lambda s: s.node)
    for node, samples in group(getattr(j.r, "disks", ()), lambda sample: sample[0]).items():
        _, at, peak, *_ = max(samples, key=lambda sample: sample[2])
        if (pieces := max(sum(sample[3:]) for sample in samples)) > max(PIECES_BYTES, recent_pieces(j)):
            yield Miss(19, "pieces", f"{j.name(node)} had {pieces / 1e6:.0f} MB of them")
        times = sorted(s.sent for s in uploads[node])
        busiest = max((bisect_left(times, time + 10_000) - i for i, time in enumerate(times)), default=0)
        relays_bound = RELAY_DISK_FIXED + busiest * UPLOAD_BYTES + len(times) * STORY_BYTES
        if peak > (relays_bound if node in j.relays else BUILDER_DISK_PER_S * max(130, (at - j.r.start) / 1000)):
            yield Miss(19, "disk", f"{j.name(node)} had {peak / 1e6:.0f} MB at {j.t(at)}, and accepted {busiest} items in its busiest 10 s")
    for s in j.r.statuses:
        relays = sum(peer in j.relays for peer in s.said["links"])
        if s.node in j.relays and (relays > RELAY_LINKS_TROUBLED or len(s.said["links"]) - relays > BUILDER_LINKS):
            yield Miss(19, "links", f"{j.where(s)}: {s.said['links']}")
    seconds = defaultdict(Counter)
    for _, receiver, reads in j.r.bytes:
        for time, size in reads:
            seconds[receiver][time // 1000] += size
    for node, sizes in seconds.items():
        rate, start = max((sum(sizes[start + i] for i in range(10)) / 10, start) for start in sizes)
        if rate > (ONE_MESH.relay_in_troubled if node in j.relays else BUILDER_IN):
            yield Miss(19, "bytes", f"{rate / 1e6:.1f} MB/s into {j.name(node)} from {j.t(1000 * start)}")


def votes(j):
    """Promise 44."""
    blocks = defaultdict(set)
    for cast, errors in j.r.votes:
        yield from (Miss(44, "the tap could not read the votes", error) for error in errors)
        for builder, *step, block in cast:
            blocks[builder, *step].add(block)
    j.seen[44] += len(blocks)
    for (builder, height, round, kind), named in blocks.items():
        if len(named) > 1:
            yield Miss(44, "two votes in one step", f"validator {builder[:8]} at height {height}, round {round}: a {kind} for each of {sorted(named)}")


def direct(j):
    """What a scenario tried for itself."""
    for promise, held, text in j.r.direct:
        j.seen[promise] += 1
        if not held:
            yield Miss(promise, "tried directly", text)
