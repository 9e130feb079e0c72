"""Follows one direction of a decrypted connection: a link's messages."""

from collections import defaultdict
from functools import cache

from record import now
from spec.blake3 import blake3
from spec.codec import Invalid, Reader, require
from spec.commitments import Item, sha256
from spec.heads import read_tags
from spec.messages import BEAT, EXPORT, NOTICE, PROOF, Speaker
from spec.stripes import Striped

# Verifying every proof in Python would take minutes. Those of exports are fewer.
SAMPLE_EVERY, SAMPLE_EVERY_EXPORT = 100, 5

# A dealer sends each builder one stripe, so only all its links together tell what it exported.
DEALT: dict[Striped, set[bytes]] = defaultdict(set)


def sample(speaker: Speaker, digest: str) -> list:
    cutoff, heads = speaker.statement()
    return [cutoff, [[*row, root.hex()] for row, root in heads.items()], digest]


@cache
def rebuilt(striped: Striped) -> Speaker | None:
    """One who has said the Export whole, unless links ended before they had carried enough of its stripes."""
    if len(DEALT[striped]) < striped.needed:
        return None
    require(all(blake3(stripe) in striped.hashes for stripe in DEALT[striped]), "a stripe that its Striped does not name")
    message, speaker = striped.rebuild({striped.hashes.index(blake3(stripe)): stripe for stripe in DEALT[striped]}), Speaker()
    require(message[0] == EXPORT, "stripes of no Export")
    speaker.says(message)
    return speaker


class Framer:
    def __init__(self):
        self._stream = bytearray()

    def feed(self, data):
        """Yields the messages that these bytes complete."""
        self._stream += data
        while len(self._stream) >= (end := 4 + int.from_bytes(self._stream[:4], "big")):
            yield bytes(self._stream[4:end])
            del self._stream[:end]


class Decoder:
    def __init__(self, service, overhear):
        self.protocol, self._overhear = "/" + service, overhear
        self.reads, self.beats, self.encoding, self.proofs, self.exports, self.samples, self.errors = [], [], [], [], [], [], []
        self.notices, self._striped = [], []
        self._framer, self._speaker = Framer(), Speaker()

    def notes(self):
        """The fields of a Flow that follow its end."""
        said, striped = self._speaker, self._striped_samples()
        return self.reads, self.beats, self.encoding, self.proofs, self.exports, self.samples, sorted(said.shards), said.backfills, self.errors, self.notices, striped

    def _striped_samples(self) -> list:
        try:
            return [sample(speaker, digest) for striped, digest in self._striped if (speaker := rebuilt(striped))]
        except Invalid as error:
            self.errors.append(str(error))
            return []

    def feed(self, data):
        if self.errors or "/link" not in self.protocol:
            return
        try:
            for message in self._framer.feed(data):
                self._message(message)
        except Invalid as error:
            self.errors.append(str(error))

    def _message(self, message):
        size, cells = self._speaker.says(message)
        if size:
            self.encoding.append([now(), size, cells])
        if message[0] == BEAT:
            self.beats.append(round(now()))
        elif message[0] == NOTICE:
            self._notice(Reader(message[1:]))
        elif message[0] == PROOF:
            self._proof(message[1:])
            if self._overhear and self._speaker.latest:
                tick, items = self._speaker.latest
                self._overhear(tick, Item.read(Reader(items)).body)

    def _notice(self, reader: Reader) -> None:
        if notice := reader.raw(reader.uint()):
            head, tags = read_tags(notice)
            self.notices.append([head.height, head.time, head.root.hex(), [tag.hex() for tag in tags]])

    def _proof(self, proof):
        export = self._speaker.export
        self.proofs.append([now(), proof[:16].hex()])
        if export:
            self.exports.append(sorted({name[1:] for name in export[1]}))
        if striped := self._speaker.striped:
            DEALT[striped].add(self._speaker.dealt)
            self._striped.append((striped, sha256(proof).hex()))
        elif int.from_bytes(proof[:4], "big") % (SAMPLE_EVERY_EXPORT if export else SAMPLE_EVERY) == 0:
            self.samples.append(sample(self._speaker, sha256(proof).hex()))
