"""Follows one direction of a decrypted connection: a link's messages."""

from record import now
from spec.codec import PROOF_BYTES, Invalid, require
from spec.commitments import sha256
from spec.files import apply_offer

OFFER, PROOF, LAST_KIND = 2, 3, 9
SAMPLE_EVERY = 100  # verifying every proof in Python would take minutes


class Decoder:
    def __init__(self, service):
        self.protocol = "/" + service
        self.reads, self.offers, self.proofs, self.samples, self.errors = [], [], [], [], []
        self._stream = bytearray()
        self._heads, self._cutoff = {}, None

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
        require(message and 1 <= message[0] <= LAST_KIND, "a message of no known kind")
        if message[0] == OFFER:
            self._cutoff, size = apply_offer(self._heads, message)
            self.offers.append([now(), size])
        elif message[0] == PROOF:
            require(len(message) == 1 + PROOF_BYTES, "a Proof of the wrong size")
            require(self._cutoff is not None, "a Proof with no Offer of its own")
            self.proofs.append([now(), message[1:17].hex()])
            if int.from_bytes(message[1:5], "big") % SAMPLE_EVERY == 0:
                heads = [[tick, root.hex()] for tick, root in self._heads.items()]
                self.samples.append([self._cutoff, heads, sha256(message[1:]).hex()])
            self._cutoff = None
