"""Follows one direction of a decrypted connection: a link's messages."""

from record import now
from spec.codec import Invalid
from spec.commitments import sha256
from spec.messages import BEAT, PROOF, Speaker

# Verifying every proof in Python would take minutes. Those of exports are fewer.
SAMPLE_EVERY, SAMPLE_EVERY_EXPORT = 100, 5


class Decoder:
    def __init__(self, service):
        self.protocol = "/" + service
        self.reads, self.beats, self.encoding, self.proofs, self.exports, self.samples, self.errors = [], [], [], [], [], [], []
        self._stream, self._speaker = bytearray(), Speaker()

    def notes(self):
        """The fields of a Flow that follow its end."""
        said = self._speaker
        return self.reads, self.beats, self.encoding, self.proofs, self.exports, self.samples, sorted(said.shards), said.backfills, self.errors

    def feed(self, data):
        if self.errors or "/link" not in self.protocol:
            return
        self._stream += data
        try:
            self._split()
        except Invalid as error:
            self.errors.append(str(error))

    def _split(self):
        while len(self._stream) >= 4:
            end = 4 + int.from_bytes(self._stream[:4], "big")
            if len(self._stream) < end:
                return
            self._message(bytes(self._stream[4:end]))
            del self._stream[:end]

    def _message(self, message):
        size, cells = self._speaker.says(message)
        if size:
            self.encoding.append([now(), size, cells])
        if message[0] == BEAT:
            self.beats.append(round(now()))
        elif message[0] == PROOF:
            self._proof(message[1:])

    def _proof(self, proof):
        export = self._speaker.export
        self.proofs.append([now(), proof[:16].hex()])
        if export:
            self.exports.append(sorted({name[1:] for name in export[1]}))
        if int.from_bytes(proof[:4], "big") % (SAMPLE_EVERY_EXPORT if export else SAMPLE_EVERY) == 0:
            cutoff, heads = self._speaker.statement()
            self.samples.append([cutoff, [[*row, root.hex()] for row, root in heads.items()], sha256(proof).hex()])
