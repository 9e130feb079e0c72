"""Reads the builders' votes at the tap. They are CometBFT's protobuf messages, in the packets of its multiplexer."""

from spec.codec import Invalid, Reader

from .wire import Decoder

VOTE_CHANNEL = 0x22
KINDS = {1: "prevote", 2: "precommit"}


class VoteDecoder(Decoder):
    """In the service `chain-consensus`, its `samples` are (validator, height, round, kind, block) for each vote."""

    def __init__(self, *arguments):
        super().__init__(*arguments)
        self._bytes, self._vote = bytearray(), b""

    def feed(self, data):
        if "consensus" not in self.protocol or self.errors:
            return super().feed(data)
        self._bytes += data
        try:
            while len(self._bytes) >= 3:  # the shortest packet, and the longest length
                reader = Reader(bytes(self._bytes[:3]))
                end = reader.uint() + reader.at
                if len(self._bytes) < end:
                    break
                self._packet(fields(fields(bytes(self._bytes[reader.at:end])).get(3, b"")))
                del self._bytes[:end]
        except (Invalid, KeyError) as error:
            self.errors.append(repr(error))

    def _packet(self, packet):
        if packet.get(1) == VOTE_CHANNEL:
            self._vote += packet.get(3, b"")
            if packet.get(2):
                vote, self._vote = fields(fields(fields(self._vote)[6])[1]), b""
                self.samples.append((vote[6].hex(), vote[2], vote.get(3, 0), KINDS[vote[1]], fields(vote[4]).get(1, b"").hex()[:12] or "nil"))


def fields(message):
    """A message's fields by number. These have only numbers and bytes."""
    reader, found = Reader(message), {}
    while not reader.done():
        tag = reader.uint()
        found[tag >> 3] = reader.raw(reader.uint()) if tag & 7 == 2 else reader.uint()
    return found
