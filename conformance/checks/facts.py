"""What several checks need, worked out once from a record."""

from collections import defaultdict
from contextlib import suppress
from functools import cached_property

from acks import replicas_needed
from record import NEVER
from spec.codec import TICK, Invalid
from spec.commitments import Domain
from spec.files import verify_batch
from spec.heads import read_head, tag
from spec.seats import seat, shards

SIX_TICKS = 6 * TICK
WARM_UP = 10_000
WINDOW = 10_000
LEAST_LIFETIME = 3000
CLOCK_SLACK = 300  # "honest clocks agree within 300 ms"
REFUSALS = {"over_rating": 429, "no_credit": 429, "relay_busy": 429, "prover_busy": 429, "pool_full": 503, "disk_failing": 503,
            "not_ready": 503, "upload_too_slow": 503, "timeout": 503, "unconfirmed": 503}

# The kinds of fault, by what they excuse.
DAMAGE = {"flip", "truncate", "delete"}
AMENDMENTS = {"join", "rekey", "replace", "leave", "remove"}
DOWN = {"kill", "stop", "wipe", "shred", "rollback", "power-cut", "wake-ahead", "wake-behind", "join", "rekey", "replace", *DAMAGE}
FAILING_DISK = {"disk-full", "syncs-fail", "syncs-hang"}
TRICKS = {"withhold", "squat", "rivals", "thief", "censor", "deny", "garble", "offend"}
ATTACKS = {"flood", "jump-ahead", "jump-back", *TRICKS}  # these excuse nothing at an honest node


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
        self.accepted = [s for s in self.valid if s.succeeded]
        # Each as if it had been answered at the relay's own sync, which is when its clocks start.
        self.taken = [s._replace(answered=s.synced, waited=0) for s in self.valid if s.taken]
        self.sent = group(self.valid, lambda s: s.id)
        self.lives = group(record.lives, lambda life: life.node)
        self.seats = {relay: seat(record.genesis, relay) for relay in record.relays}
        self.sharded = shards(record.genesis) > 1
        self.hostile_seats = {self.seats[node] for node in record.hostile if node in self.seats}
        self.builders = record.honest(record.builders)
        self.replicas_needed = replicas_needed(len(record.builders))
        self.gone = {node for fault in record.faults if fault.kind in ("leave", "remove") for node in fault.nodes}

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
        return self.breaks_links(fault) and (a in fault.nodes or b in fault.nodes)

    def breaks_links(self, fault):
        return fault.kind in TRICKS or fault.kind not in {"starve", *FAILING_DISK, *ATTACKS}

    def life(self, node, time):
        """The last process of the node that had started by then."""
        return [life for life in self.lives[node] if life.start <= time][-1]

    def running(self, node, start, end):
        """Whether one process of the node ran all that time, unpaused, after it had first been ready."""
        return any(life.ready <= start and end < life.end for life in self.lives[node]) and not self.faults(start, end, node, {"pause"})

    def disk_loss(self, node, written, until):
        """When the disk was lost that held what the node wrote by the time `written`, or any if that is None; NEVER if not by `until`."""
        lives = self.lives[node]
        return min((before.end for before, life in zip(lives, lives[1:])
                    if life.lost_from <= (written or life.start) <= life.start and before.end <= until), default=NEVER)

    @cached_property
    def healthy(self):
        """The time after the warm-up and before the first fault or overload."""
        trouble = [span.start for span in self.record.faults + self.record.overloads]
        return self.record.start + WARM_UP, min(trouble, default=self.record.end)

    @cached_property
    def shortages(self):
        """The faults that starve a relay."""
        return [f for f in self.record.faults if f.kind == "starve" and set(f.nodes) & set(self.record.relays)]

    @cached_property
    def attacks(self):
        """The faults under which the bounds on waits and refusals still hold. A slow builder is one."""
        return [f for f in self.record.faults if f.start + TICK < f.end and f.kind in {"starve", *ATTACKS} and f not in self.shortages]

    def under_attack(self, s):
        """Whether a submission was sent in an attack, and neither in an overload nor in the 6 ticks after it."""
        return (any(fault.start <= s.sent < fault.end for fault in self.attacks)
                and not any(span.start <= s.answered and s.sent < span.end + SIX_TICKS for span in self.record.overloads))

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
    def settlement(self):
        """The first finalized batch with an entry for each item. Only after a loss does that leave out a live item."""
        return {item: batch for _, batch in sorted(self.chain.items(), reverse=True) for item in batch.entries}

    @cached_property
    def heads(self):
        """By height. chain.commits_verify reports one that doesn't decode."""
        heads = {}
        for certificate in self.record.certificates:
            with suppress(Invalid):
                heads[certificate.height] = read_head(bytes.fromhex(certificate.start))
        return heads

    @cached_property
    def loss(self):
        """The height and the time of the chain's latest loss, or zeros. chain.losses_are_real judges it."""
        return max(((head.loss_height, head.loss_time) for head in self.heads.values()), default=(0, 0))

    @cached_property
    def unseen(self):
        """The height of each item whose tag is in the notice of a batch that was lost before anybody could fetch it."""
        tags = defaultdict(set)
        for height, date, root, of_a_shard in (notice for flow in self.links for notice in flow.notices):
            if height in self.unfetched and self.unfetched[height].time == date:
                tags[height, bytes.fromhex(root)].update(of_a_shard)
        return {item: height for (height, root), listed in tags.items() for item in self.sent if tag(root, bytes.fromhex(item)).hex() in listed}

    @cached_property
    def unfetched(self):
        """The last decision at each height whose batch was lost before anybody could fetch it."""
        return {d.height: d for d in sorted(self.record.decisions, key=lambda d: d.time) if d.height <= self.loss[0] and d.height not in self.chain}

    @cached_property
    def finalized(self):
        """When each height was first heard of."""
        listings = group(self.record.listings + self.record.decisions, lambda listing: listing.height)
        return {height: min(listing.at for listing in rows) for height, rows in listings.items()}

    @cached_property
    def first_listed(self):
        """When each height was first called final."""
        return {height: min(row.listed for row in rows) for height, rows in group(self.record.listings, lambda row: row.height).items()}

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
        """Those of honest senders."""
        return [flow for flow in self.record.flows if "/link" in flow.protocol and flow.sender not in self.record.hostile]

    def ends_by(self, item):
        """The earliest time at which a node may have dropped a valid item: its expiry, or its batch's time."""
        if item not in self.sent:  # a hostile relay's, which had expired
            return 0
        batch = self.settlement.get(item)
        return min(self.sent[item][0].expiry, batch.time if batch else NEVER)
