"""Follows one direction of a decrypted connection: a link's messages."""

from record import now
from spec.codec import Invalid
from spec.commitments import sha256
from spec.messages import BEAT, HAVE, PROOF, WANT, Speaker

# Verifying every proof in Python would take minutes. Those between builders are few.
SAMPLE_EVERY, SAMPLE_EVERY_PATCH = 100, 5


class Decoder:
    def __init__(self, service):
        self.protocol = "/" + service
        self.reads, self.beats, self.encoding, self.proofs, self.samples, self.errors = [], [], [], [], [], []
        self._stream, self._speaker = bytearray(), Speaker()

    def notes(self):
        """The fields of a Flow that follow its end."""
        said = self._speaker
        return self.reads, self.beats, self.encoding, self.proofs, self.samples, sorted(said.shards), self._backfills(), self.errors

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
            self.proofs.append([now(), message[1:17].hex()])
            if int.from_bytes(message[1:5], "big") % (SAMPLE_EVERY_PATCH if self._backfills() else SAMPLE_EVERY) == 0:
                heads = [[*row, root.hex()] for row, root in self._speaker.heads.items()]
                self.samples.append([self._speaker.cutoff, heads, sha256(message[1:]).hex()])

    def _backfills(self):
        return self._speaker.kinds[HAVE] + self._speaker.kinds[WANT] > 0
