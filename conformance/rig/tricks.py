"""What a hostile member says, in the words of docs/protocol/links.md.

The tap has its key, and speaks in its place: its honest process goes on behind, and each trick changes, drops or adds to
what that says. A trick has one instance for each link. None makes a proof that the prover's interface would not.
"""

from record import now
from spec import writing
from spec.codec import PROOF_BYTES, TICK, Reader, i64
from spec.commitments import Domain, sha256
from spec.messages import AMENDMENT, BEAT, EXPORT, HAVE, LOAN, NEWS, NOTICE, OFFER, PROOF, PULL, SEGMENTS, Speaker
from spec.seats import seat

OLD = 12_000  # what passed the tap so long ago has been included, or has expired
FALSE_PROOF = bytes([PROOF]) + bytes(PROOF_BYTES)


class Gang:
    """What the hostile members know together."""

    def __init__(self, genesis):
        self.domain, self.relays = Domain.of(genesis), len(genesis["relays"])
        self.seats = [seat(genesis, relay) for relay in range(self.relays)]
        self.overheard = {}  # tick -> the body of an item that passed the tap, whose sender gave them its proof too
        self.stale = {}      # tick -> the body of an item of their own that is valid, and has expired
        self.strikes = []    # (sender, receiver, time, what, whether it is an offence whatever the receiver's state)

    def overhear(self, tick, body):
        if body not in self.stale.values():
            self.overheard.setdefault(tick, body)

    def recall(self, before):
        return [self.overheard[tick] for tick in sorted(self.overheard) if tick * TICK <= before][-1:]

    def body(self, expiry, nonce):
        return b"\1" + self.domain.network + i64(expiry) + bytes(32) + i64(nonce) + bytes(50)

    def stale_ids(self):
        return [sha256(body).hex() for body in self.stale.values()]


class Trick:
    """Honest."""
    chain = staticmethod(lambda service, data: data)  # what becomes of the bytes that it sends in the chain's services

    def __init__(self, gang, node, victim):
        self.gang, self.node, self.victim, self.ticks, self._tick = gang, node, victim, 0, None

    def says(self, message):
        """Returns the messages to send in place of one."""
        said = self.change(message)
        if message[0] == BEAT and self._tick != (tick := int(now() // TICK)):
            self._tick, self.ticks = tick, self.ticks + 1
            said += self.each_tick(tick)
        return said

    def hears(self, message):
        """Returns the messages that the honest process gets, and those that are sent back."""
        return [message], []

    def change(self, message):
        return [message]

    def each_tick(self, tick):
        return []

    def strike(self, what, offence=False):
        self.gang.strikes.append((self.node, self.victim, now(), what, offence))

    @property
    def from_relay(self):
        return self.node < self.gang.relays

    @property
    def to_relay(self):
        return self.victim < self.gang.relays


class Withhold(Trick):
    """A relay that offers and proves all that it has, and hands over no body."""

    def __init__(self, *link):
        super().__init__(*link)
        self.speaker = Speaker()

    def change(self, message):
        encoding, _ = self.speaker.says(message)
        if message[0] == OFFER:
            self.strike("bodies withheld")
            return [message[:encoding] + b"\0"]
        return [writing.answer([]) if message[0] == SEGMENTS else message]


class Inventor(Trick):
    """Tells of sets of its own making in place of the real ones, and answers each pull with nothing."""

    def change(self, message):
        return [] if message[0] in (OFFER, EXPORT, PROOF) else [message]

    def hears(self, message):
        return ([], [writing.answer([])]) if message[0] == PULL else ([message], [])

    def describe(self, cutoff, segments):
        return (writing.offer if self.from_relay else writing.export)(cutoff, segments)

    def forgeries(self, tick):
        """Items that nobody signed, under every name that the link may carry, before their owners use them."""
        seats = self.gang.seats
        if self.from_relay:
            seats = [other for other in seats if other[0] == seats[self.node][0]]
        elif self.to_relay:
            seats = [seats[self.victim]]
        return [((at, *place), [self.gang.body(at * TICK + 60_000, place[1])]) for at in (tick, tick + 1) for place in seats]


class Squat(Inventor):
    """Forges, and never sends a proof."""

    def each_tick(self, tick):
        self.strike("names squatted")
        return [self.describe(tick * TICK, self.forgeries(tick))]


class Rivals(Inventor):
    """A relay that truly proves two versions of each of its segments, made of items that are pending, included or expired."""

    def each_tick(self, tick):
        gang, cutoff = self.gang, (tick - 20) * TICK
        stale = gang.stale.setdefault(tick, gang.body((tick - 2) * TICK, -1))
        bodies = [stale, *gang.recall((tick - 2) * TICK if self.victim % 2 else tick * TICK - OLD)]
        segments = [((tick, *gang.seats[self.node]), bodies)]
        self.strike("rivals proven")
        return [writing.offer(cutoff, segments), writing.proof(gang.domain, cutoff, segments)]


class Thief(Rivals):
    """Its honest process hears nothing of the chain, and so goes on dialling when its key has been removed."""

    def hears(self, message):
        return ([bytes([message[0], 0])], []) if message[0] in (NOTICE, AMENDMENT) else super().hears(message)


class Censor(Trick):
    """A builder that seems well to its feeds, and tells other builders what it has, but hands over nothing."""
    chain = staticmethod(lambda service, data: data if service == "chain-consensus" else b"")

    def change(self, message):
        if message[0] == HAVE:
            self.strike("cells claimed and kept")
        return [] if message[0] in (EXPORT, PROOF) else [message]


class Deny(Censor):
    """A builder that also lies in every Beat: about the time, the chain, what has reached it, and the load."""

    def change(self, message):
        if message[0] == LOAN:
            return [bytes([LOAN]) + writing.uint(Reader(message[1:]).uint()) + b"\0"]
        if message[0] == NOTICE:
            return [bytes([NOTICE, 0])]
        if message[0] == NEWS:
            return []
        if message[0] != BEAT:
            return super().change(message)
        beat = writing.Beat.read(message)
        self.strike("false beats")
        made_up = b"\1" + writing.uint(beat.height + 1000) + writing.signed(beat.time + 30_000) + bytes(16) + b"\0"  # and it passes on no pledge
        return [beat._replace(time=beat.time + 30_000, sure=True, height=beat.height + 1000, witnessing=made_up,
                              report=beat.report and (0,) * len(beat.report)).write()]


class Garble(Squat):
    """A builder that squats, and flips a bit in what it sends for the chain: its proposals, votes, segments and batches."""
    chain = staticmethod(lambda service, data: data[:-1] + bytes([data[-1] ^ 1]) if len(data) > 1000 else data)


class Offend(Inventor):
    """Sends every other victim forgeries under a false proof. Whoever still listens then gets one of the other offences."""

    def each_tick(self, tick):
        if 2 < self.ticks < 7 and (self.victim % 2 or not self.to_relay):
            self.strike("false proofs")
            return [self.describe(tick * TICK, self.forgeries(tick)), FALSE_PROOF]
        if self.ticks != 10:
            return []
        beat = writing.Beat(int(now()), 0, 0, False, 0, 0, True, True, False, 0, b"\0", (), bytes(7)).write()
        offences = {
            "a message of no known kind": [bytes([99])],
            "an answer to no pull": [writing.answer([])],
            "a Beat with a byte too many": [beat + b"\0"],
            "a notice that nobody asked for": [bytes([NOTICE, 0])] * 2,  # the first may answer a pull that stands
            "a message for another kind of link": [bytes([HAVE, 0, 0, 0]) if self.from_relay else writing.offer(0, [])],
            "a flood of Beats": [beat] * 1500,
        }
        what = list(offences)[(self.victim // 2 + self.node) % len(offences)]
        self.strike(what, offence=True)
        return offences[what]


TRICKS = {"withhold": Withhold, "squat": Squat, "rivals": Rivals, "thief": Thief,
          "censor": Censor, "deny": Deny, "garble": Garble, "offend": Offend}
