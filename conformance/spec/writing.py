"""docs/protocol/links.md in reverse: the messages that a hostile peer makes up. A segment here is (name, bodies)."""

from typing import NamedTuple

from .codec import MAX_ORIGINS, Reader, uint
from .commitments import heads_of, segment_digest, sha256
from .messages import BEAT, EXPORT, OFFER, PROOF, SEGMENTS, SOME_PRINTED, witnessing

SALT = bytes(16)


def signed(n):
    return uint(2 * n if n >= 0 else -2 * n - 1)


def frame(message):
    return len(message).to_bytes(4, "big") + message


def bitmap(origins):
    origins = sorted(origins)
    return uint(2 * len(origins)) + b"".join(uint(b - a - 1) for a, b in zip([-1, *origins], origins))


def offer(cutoff, segments):
    """Resets the link's set to these segments, and pushes them all, with no prints."""
    changes = [(row, uint(row[1]) + uint(SOME_PRINTED) + bitmap([]) + root
                + bitmap(name[2] for name, _ in segments if name[:2] == row) + bitmap([]))
               for row, root in sorted(_heads(segments).items())]
    return bytes([OFFER, 1]) + SALT + signed(cutoff) + _ticked(changes) + _whole(segments)


def export(cutoff, segments):
    return bytes([EXPORT]) + signed(cutoff) + _whole(segments) + bytes([0])  # none is late


def answer(segments):
    return bytes([SEGMENTS]) + _whole(segments)


def proof(domain, cutoff, segments):
    return bytes([PROOF]) + domain.aggregate_proof(_heads(segments), cutoff)


def _heads(segments):
    return heads_of({name: segment_digest(name, [sha256(body) for body in bodies], len(bodies)) for name, bodies in segments})


def _whole(segments):
    return _ticked([(name, uint(MAX_ORIGINS * name[1] + name[2]) + uint(sum(map(len, bodies))) + uint(len(bodies)) + b"".join(bodies))
                    for name, bodies in sorted(segments)])


def _ticked(elements):
    """Takes (row or name, the bytes that follow its tick) for each."""
    ticks = [key[0] for key, _ in elements]
    return uint(len(elements)) + b"".join(signed(b - a) + rest for a, b, (_, rest) in zip([0, *ticks], ticks, elements))


class Beat(NamedTuple):
    time: int
    echo: int
    held: int
    sure: int  # 2 is added if it is anchored, and 4 if it is surveying
    lead: int
    offers: int
    wanted: bool
    subscribed: bool
    stranded: bool
    height: int
    witnessing: bytes  # the flag, and what it announces
    report: tuple  # (reached, landed, slot, strays, level, spare), or empty
    rest: bytes    # the hearsay, and what follows it

    @classmethod
    def read(cls, message):
        r = Reader(message[1:])
        fields = [field() for field in (r.int, r.int, r.int, r.uint, r.int, r.uint, r.flag, r.flag, r.flag, r.uint)]
        if fields[3] & 8:  # a forged Beat names no time since which its clock has run
            fields[3] -= 8
            r.int()
        start = r.at
        witnessing(r)
        return cls(*fields, r.data[start:r.at], (r.int(), r.uint(), r.uint(), r.flag(), r.uint(), r.uint()) if r.flag() else (), r.data[r.at:])

    def write(self):
        report = b"\1" + signed(self.report[0]) + b"".join(map(uint, self.report[1:])) if self.report else b"\0"
        forms = signed, signed, signed, uint, signed, uint, uint, uint, uint, uint
        return bytes([BEAT]) + b"".join(form(int(field)) for form, field in zip(forms, self)) + self.witnessing + report + self.rest
