"""Follows one direction of a decrypted connection: a link's messages."""

from record import now
from spec.codec import Invalid, Reader
from spec.commitments import Item, sha256
from spec.heads import read_tags
from spec.messages import BEAT, NOTICE, PROOF, Speaker

# Verifying every proof in Python would take minutes. Those of exports are fewer.
SAMPLE_EVERY, SAMPLE_EVERY_EXPORT = 100, 5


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
        self.notices = []
        self._framer, self._speaker = Framer(), Speaker()

    def notes(self):
        """The fields of a Flow that follow its end."""
        said = self._speaker
        return self.reads, self.beats, self.encoding, self.proofs, self.exports, self.samples, sorted(said.shards), said.backfills, self.errors, self.notices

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
        if not self._speaker.striped and int.from_bytes(proof[:4], "big") % (SAMPLE_EVERY_EXPORT if export else SAMPLE_EVERY) == 0:
            cutoff, heads = self._speaker.statement()
            self.samples.append([cutoff, [[*row, root.hex()] for row, root in heads.items()], sha256(proof).hex()])
