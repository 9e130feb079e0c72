"""What several checks need, worked out once from a record."""

from collections import Counter, defaultdict, namedtuple
from functools import cache, partial

from acks import is_a_copy, replicas_needed
from record import NEVER
from spec.codec import Invalid, Reader
from spec.commitments import Domain
from spec.files import verify_batch
from spec.heads import read_head
from spec.seats import seat

TICK, SIX, SLACK, HORIZON = 500, 3000, 300, 130_000
EVENT_LAG = 50  # an item leaves the pool when its batch is decided, which can be before the batch's own time
Miss = namedtuple("Miss", "promise kind text starved", defaults=[False])


def group(rows, key):
    groups = defaultdict(list)
    for row in rows:
        groups[key(row)].append(row)
    return groups


class Facts:
    def __init__(self, record):
        r = self.r = record
        self.seen, self.figures, self.domain = Counter(), [], Domain.of(r.genesis)
        self.relays, self.builders = range(r.relays), range(r.relays, r.relays + r.builders)
        self.hostile = r.hostile
        self.interval = r.genesis["block_interval_ms"]
        self.lives, self.asks = group(r.lives, lambda life: life.node), group(r.asks, lambda a: a.what)
        self.valid = [s for s in r.sends if not s.flaw]
        self.sent = group(self.valid, lambda s: s.id)
        self.taken = {(s.node, s.id): s for s in reversed(self.valid) if s.taken}  # (relay, ID) -> the first success or `unconfirmed`
        self.covered = defaultdict(list)
        for e in r.events:
            for item in e.data if e.kind == "covered" else ():
                self.covered[item, e.node].append(e.at)
        self.calm = max([f.end for f in r.faults if f.end < NEVER] + [life.start for life in r.lives])  # from then on nothing befalls any node
        self.apart, self.unreachable = cache(self._apart), cache(partial(self._apart, repair=0))
        self.replicas_needed = replicas_needed(r.builders)
        self.healthy = not (r.faults or r.hostile or r.overloads) and len(r.lives) == len(self.lives)
        self._read_chain()

    def _read_chain(self):
        """A batch is known by its height and its time."""
        r = self.r
        self.named = [(e.at, e.node, "`decided` event", e.data["height"], e.data["time_ms"], False) for e in r.events if e.kind == "decided"]
        self.named += [(s.answered, s.node, "checkpoint", *s.said["head"], False) for s in r.statuses if s.said.get("head", [0])[0]]
        if self.interval:
            self.named += [(e.at, e.node, "`batch` event", e.data["height"], e.data["time_ms"], True) for e in r.events if e.kind == "batch"]
            self.named += [(a.answered, a.node, "list", *entry, True) for a in self.ok("list") for entry in a.said]
            self.named += [(a.answered, a.node, a.what, *a.said[:2], True) for what in ("batch", "evidence", "last") for a in self.ok(what)]
        self.batches, self.heads, self.bad_files, self.own = {}, {}, [], []
        for a in self.ok("file") + self.ok("seal"):
            data = file = r.files[a.said]
            try:
                if data[:4] == b"TWF1":
                    reader = Reader(data)
                    reader.raw(4), reader.raw(reader.uint())
                    data = data[reader.at:]
                batch = verify_batch(self.domain, data)
            except Invalid as why:
                self.bad_files.append((a, why))
                continue
            if a.what == "file" and self.interval:
                self.batches[batch.height, batch.time] = batch
                self.heads[batch.height, batch.time] = read_head(file)
                self.named.append((a.answered, a.node, "file", batch.height, batch.time, True))
            else:
                self.own.append((a, batch))
        self.named.sort()
        self.heard, self.final = {}, {}  # when each batch was first named, and first called final
        for at, _, _, height, time, final in self.named:
            self.heard.setdefault((height, time), at)
            if final:
                self.final.setdefault((height, time), at)
        self.chain = {}  # height -> time: the newest batch of each height is the one that stands
        for height, time in sorted(self.heard):
            self.chain[height] = time
        for height in sorted(self.chain)[1:]:  # one that a later one at a lower height has cut off
            if self.chain[height] < self.chain[max(h for h in self.chain if h < height)]:
                del self.chain[height]
        self.stands = set(self.chain.items())
        self.included = {item: key for key, batch in sorted(self.batches.items()) if key in self.stands for item in batch.included}
        self.settled = {item: key for key, batch in sorted(self.batches.items(), key=lambda pair: -pair[1].time) for item in batch.entries}
        self.unseen = sorted(key for key in self.heard if key not in self.batches)
        self.lost_height = max((head.loss_height for head in self.heads.values()), default=0)
        self.lost_until = max((head.bar_time for head in self.heads.values()), default=0)
        self.sealed = {item for _, batch in self.own for item in batch.included if not self.interval}  # with no chain, that is all there is
        self.told = {a.key: a.said["height"] for a in self.ok("story") if a.said["state"] == "included"}

    # Helpers

    def ok(self, what):
        return [a for a in self.asks[what] if a.status == 200]

    def name(self, node):
        return f"relay{node}" if node in self.relays else f"builder{node - self.r.relays}"

    def t(self, time):
        return "never" if time == NEVER else f"{(time - self.r.start) / 1000:.2f} s"

    def where(self, a):
        return f"{self.name(a.node)} at {self.t(a.sent)}"

    def life(self, node, time):
        return [life for life in self.lives[node] if life.start <= time][-1]

    def faults(self, start, end, node=None, kinds=None):
        return [f for f in self.r.faults if f.start <= end and start <= f.end and (kinds is None or f.kind in kinds)
                and (node is None or node in f.nodes or f.kind == "cut" and any(node in pair for pair in f.pairs))]

    def running(self, node, start, end):
        return any(life.ready <= start and end < life.end for life in self.lives[node]) and not self.faults(start, end, node, {"pause"})

    def forgot(self, node, written, until):
        """The life in which a node first lacked what it had written by some time, or None."""
        return next((life for life in self.lives[node] if life.good_until <= written + 50 and written < life.start <= until), None)

    def stalled(self, start, end):
        return sum(min(b, end) - max(a, start) for a, b in self.r.stalls if a < end and start < b)

    def starved(self, start, end):
        """Whether the machine may be to blame for what was late in this time."""
        busy = [share for at, share in self.r.busy if start <= at <= end + 500]
        return self.stalled(start, end) > 0.1 * (end - start) or bool(busy) and sum(busy) / len(busy) > 0.85

    def state_of(self, node, time):
        """What had just befallen a node."""
        life = self.life(node, time)
        if any(node in f.nodes for f in self.faults(time, time, node, {"cut"})):
            return "while cut off"
        if life is not self.lives[node][0] and time < life.ready + 15_000:
            return f"after a start on {'its own' if life.disk == 'kept' else {'old': 'an old', 'empty': 'an empty'}.get(life.disk, 'a damaged')} disk"
        if any(f.end - f.start > TICK for f in self.faults(time - 5000, time, node, {"pause"})):
            return "after a pause"
        if any(node in f.nodes for f in self.faults(time - 5000, time, node, {"cut"})):
            return "after a cut"
        if self.faults(time - 5000, time, node, {"disk", "prover"}):
            return "while its disk or prover fails"
        return "with no recent fault of its own"

    def reported_damage(self, life):
        return any(s.node == life.node and life.start < s.sent < life.end and s.said["disk_damage"] for s in self.r.statuses)

    def alive(self, s, time):
        """Whether an item had yet to expire, by the clock and, if no batch has it, by the chain. Promise 3 bounds how far ahead a batch may be dated."""
        return time + SLACK < s.expiry and (s.id in self.included or not any(
            s.expiry <= key[1] <= at + 2 * TICK and at <= time + EVENT_LAG for key, at in self.heard.items() if key in self.stands))

    def in_doubt_since(self, story, stories):
        """When a relay last took an item without knowing if a batch has it, if it has told nothing else of it since; or 0.

        It must have just started, or else a final batch must have had the item by then, from another submission.
        """
        sends, final = self.sent[story.key], self.final_since(story.key)
        return max((
            s.answered for s in sends if self.interval and s.node == story.node and s.taken and s.said.get("state", "undecided") == "undecided"
            and s.sent <= story.answered and (s.sent < self.life(s.node, s.answered).start + HORIZON or final <= s.answered + EVENT_LAG and is_a_copy(s, sends, final))
            and not any(s.answered < t.sent and t.answered < story.sent and t.status == 200 and t.said["state"] != "undecided" for t in stories)), default=0)

    def could_ask(self, relay, start, end):
        """Whether a relay ran all that time, with no fault on, and so did over two thirds of the relays and of the builders."""
        return self.running(relay, start, end) and not self.faults(start, end) and all(
            3 * sum(self.running(node, start, end) for node in nodes if node not in self.hostile) > 2 * len(nodes) for nodes in (self.relays, self.builders))

    def misplaced(self, item, height):
        """Whether the batches that were read show that an item is not at a height."""
        return self.included[item][0] != height if item in self.included else (height, self.chain.get(height)) in self.batches

    def may_have(self, key, item, life):
        """Whether a batch that nobody served may have taken an item out of a builder's pool, in one of its lives."""
        if key in self.stands:
            return item not in self.included and self.told.get(item, key[0]) == key[0]
        return life.start < self.heard[key]

    def owed_to_a_lost_batch(self, item):
        """Whether no batch that was read has it, and every builder had it before a batch that was given up unread."""
        had = max(min(self.covered.get((item, builder), [NEVER])) for builder in self.builders)
        return item not in self.included and any(key[0] <= self.lost_height and had < key[1] + TICK for key in self.unseen)

    def expired(self, s):
        """Whether an item's life ended in no batch, as far as every batch of that time was read."""
        return (bool(self.interval) and s.id not in self.included and s.id not in self.told and any(time > s.expiry for _, time in self.batches)
                and not any(s.sent < key[1] < s.expiry for key in self.unseen if key in self.stands))

    def final_since(self, item):
        return self.final.get(self.included.get(item), NEVER)

    def up(self, node, time):
        return self.running(node, time, time)

    def _apart(self, relay, builder, repair=4 * TICK):
        """The spans in which no path of live nodes leads from a relay to a builder, and the 4 ticks to dial after a large fault."""
        r, shard = self.r, seat(self.r.genesis, relay)[0]
        times = sorted({t for f in r.faults for t in (f.start, f.end)} | {t for life in r.lives for t in (life.ready, life.end)} - {NEVER})
        spans, before = [], set()
        for start, end in zip(times, times[1:]):
            now = start + 0.001
            cut = {pair for f in self.faults(now, now, kinds={"cut"}) for pair in f.pairs}
            live = {node for node in self.lives if self.up(node, now) and (node in self.builders or seat(r.genesis, node)[0] == shard)}
            reached = [relay] * (relay in live)
            for node in reached:
                reached += [n for n in live if n not in reached and (node, n) not in cut and (node in self.relays or n in self.builders)]
            if builder not in reached or self.faults(now, now, relay, {"prover"}) or self.faults(now, now, builder, {"prover"}):
                spans.append((start, end))
            elif any(f.start == start for f in self.faults(now, now, kinds={"cut"})) or (
                    before - live and 2 * len(live & set(self.builders)) <= len(self.builders)):
                spans += [(start, start + repair)] * (repair > 0)
            before = live
        return spans

    def due(self, s, life):
        start = max(s.synced, life.ready)
        for begin, end in self.apart(s.node, life.node):
            if begin <= start + SIX:
                start = max(start, end)
        return start + SIX

    def lost_with_its_disk(self, s, until):
        """The life in which a relay first lacked an item that it had taken, or None."""
        return self.forgot(s.node, s.synced if s.habit != "wait" else s.sent, until)

    def lost_with_every_disk(self, s):
        """Whether an item's relay and all the builders were down at once after its answer, and each came back on a disk from before it was sent."""
        nodes = (s.node, *self.builders)
        lives = [self.forgot(node, s.sent, s.expiry) for node in nodes]
        return all(lives) and s.answered < (back := min(life.start for life in lives)) and all(
            life.end <= back for new in lives for life in self.lives[new.node] if life.start < new.start)

    def others_well(self, s, start, end):
        """Whether nothing befell any node but an item's relay. No client can see which builders vouched for it."""
        return all(f.nodes == [s.node] for f in self.faults(start, end)) and all(
            self.running(node, start, end) for node in (*self.relays, *self.builders) if node != s.node and node not in self.hostile)

    def ended(self, s):
        """When an item may have left the pools. A batch that nobody ever served may have had any item before it."""
        unseen = [self.heard[key] for key in self.unseen if key[1] > s.sent and key[0] == self.told.get(s.id, key[0])]
        return min([s.expiry, self.heard.get(self.settled.get(s.id), NEVER)] + unseen[:1])
