"""What several checks need, worked out once from a record."""

from collections import defaultdict
from functools import cached_property

from record import NEVER
from spec.codec import TICK, Invalid
from spec.commitments import Domain
from spec.files import verify_batch
from spec.seats import seat, shards

SIX_TICKS = 6 * TICK
WARM_UP = 10_000
WINDOW = 10_000
LEAST_LIFETIME = 3000
CLOCK_SLACK = 300  # "honest clocks agree within 300 ms"
REFUSALS = {"over_rating": 429, "no_credit": 429, "relay_busy": 429, "prover_busy": 429, "pool_full": 503, "disk_failing": 503,
            "not_ready": 503, "upload_too_slow": 503, "timeout": 503}
DOWN = {"kill", "stop", "wipe", "rollback"}


def group(rows, key):
    groups = defaultdict(list)
    for row in rows:
        groups[key(row)].append(row)
    return groups


def aged(s):
    """Whether a submission was rejected for its expiry, and had indeed too little time left."""
    left = s.expiry - s.answered - CLOCK_SLACK
    code = s.answer.get("code")
    return s.status == 422 and (code == "expires_too_soon" and left < LEAST_LIFETIME or code == "expired" and left <= 0)


def overlap(spans, start, end):
    return sum(min(span.end, end) - max(span.start, start) for span in spans if span.start < end and start < span.end)


class Facts:
    def __init__(self, record):
        self.record, self.domain = record, Domain.of(record.genesis)
        self.valid = [s for s in record.submissions if not s.flaw]
        self.accepted = [s for s in self.valid if s.status == 200]
        self.sent = group(self.valid, lambda s: s.id)
        self.lives = group(record.lives, lambda life: life.node)
        self.seats = {relay: seat(record.genesis, relay) for relay in record.relays}
        self.sharded = shards(record.genesis) > 1

    def name(self, node):
        return f"relay {node}" if node in self.record.relays else f"builder {node - len(self.record.relays)}"

    def clock(self, time):
        return "never" if time == NEVER else f"{(time - self.record.start) / 1000:.3f} s"

    def describe(self, submission):
        return f"item {submission.id[:12]}, sent to relay {submission.relay} at {self.clock(submission.sent)}"

    def lateness(self, due, seen):
        """How late something was seen, leaving out the time for which the checker or its tap stood still."""
        if seen <= due:
            return seen - due
        return seen - due - overlap(self.record.stalls + self.record.tap_stalls, due - SIX_TICKS, seen)

    def faults(self, start, end, node=None, kinds=None):
        return [f for f in self.record.faults if f.start <= end and start <= f.end
                and (node is None or node in f.nodes) and (kinds is None or f.kind in kinds)]

    def parts(self, fault, a, b):
        """Whether a fault stops all traffic between two nodes."""
        if fault.kind == "cut":
            return (a in fault.nodes) != (b in fault.nodes)
        if fault.kind == "sever":
            return any(one in fault.nodes and other in self.record.relays for one, other in ((a, b), (b, a)))
        return fault.kind != "disk-full" and (a in fault.nodes or b in fault.nodes)

    def life(self, node, time):
        """The last process of the node that had started by then."""
        return [life for life in self.lives[node] if life.start <= time][-1]

    def running(self, node, start, end):
        """Whether one process of the node ran all that time, unpaused, after it had first been ready."""
        life = self.life(node, start)
        return life.ready <= start and end < life.end and not self.faults(start, end, node, {"pause"})

    def disk_loss(self, node, written, until):
        """When the disk was lost that held what the node wrote by the time `written`; NEVER if not by `until`."""
        lives = self.lives[node]
        return min((before.end for before, life in zip(lives, lives[1:])
                    if life.lost_from <= written <= life.start and before.end <= until), default=NEVER)

    @cached_property
    def healthy(self):
        """The time after the warm-up and before the first fault or overload."""
        trouble = [span.start for span in self.record.faults + self.record.overloads]
        return self.record.start + WARM_UP, min(trouble, default=self.record.end)

    @cached_property
    def batches(self):
        """(download, batch) for each batch that verifies."""
        found = []
        for download in self.record.downloads:
            if download.what != "coverage" and download.status == 200:
                try:
                    found.append((download, verify_batch(self.domain, self.record.file(download.file))))
                except Invalid:
                    pass  # sealing.batches_verify reports it
        return found

    @cached_property
    def chain(self):
        """The finalized batches by height."""
        return {batch.height: batch for download, batch in self.batches if self.record.chained and download.what == "batch"}

    @cached_property
    def inclusion(self):
        """The finalized batch of each included item."""
        return {item: batch for batch in self.chain.values() for item in batch.included}

    @cached_property
    def finalized(self):
        """When each height was first heard of."""
        listings = group(self.record.listings, lambda listing: listing.height)
        return {height: min(listing.at for listing in rows) for height, rows in listings.items()}

    @cached_property
    def covered(self):
        """The times at which each (item, builder) was announced."""
        times = defaultdict(list)
        for announcement in self.record.announcements:
            for item in announcement.items:
                times[item, announcement.builder].append(announcement.at)
        return times

    @cached_property
    def links(self):
        return [flow for flow in self.record.flows if "/link" in flow.protocol]

    def ends_by(self, item):
        """The earliest time at which a node may have dropped a valid item: its expiry, or its batch's time."""
        batch = self.inclusion.get(item)
        return min(self.sent[item][0].expiry, batch.time if batch else NEVER)
