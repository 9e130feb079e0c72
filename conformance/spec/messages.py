"""Section 7: what one end of a link says. Only the messages that describe sets are read in full."""

from collections import Counter

from .codec import PROOF_BYTES, Reader, require

BEAT, OFFER, PROOF, PULL, SEGMENTS, NOTICE_PULL, NOTICE, INQUIRY, VERDICT, HAVE, WANT = range(1, 12)
REMOVED, ALL_PRINTED, SOME_PRINTED = range(3)
MAX_ROWS, DIGEST_BYTES = 256, 32


class Speaker:
    """One direction of one link."""

    def __init__(self):
        self.heads = {}      # of the set as last offered: row -> root
        self.cutoff = None   # of the latest Offer
        self.shards = set()  # of every row and segment that it has named
        self.kinds = Counter()
        self._origins, self._provable = {}, False

    def says(self, message):
        """Takes a message, or raises Invalid. Returns how many of its bytes are set encoding, and the cells that it adds."""
        require(message and BEAT <= message[0] <= WANT, "a message of no known kind")
        reader = Reader(message)
        kind = reader.raw(1)[0]
        self.kinds[kind] += 1
        read = {BEAT: self._beat, OFFER: self._offer, PROOF: self._proof, PULL: self._pull, SEGMENTS: self._segments,
                HAVE: self._cells, WANT: self._cells}.get(kind)
        if not read:
            return 0, 0
        size, cells = read(reader)
        reader.end()
        return size, cells

    def _beat(self, reader):
        for field in (reader.int, reader.int, reader.int, reader.flag, reader.uint, reader.flag, reader.flag, reader.uint):
            field()
        if reader.flag():
            reader.int(), reader.uint(), reader.uint()
        for _ in range(reader.uint()):
            reader.uint(), reader.uint(), reader.uint()
        return 0, 0

    def _offer(self, reader):
        if reader.flag():
            reader.raw(16)
            self.heads, self._origins = {}, {}
        else:
            require(self.cutoff is not None, "a link's first Offer is no reset")
        self.cutoff, self._provable = reader.int(), True
        added = sum(self._change(reader, row) for row in self._rows(reader))
        require(len(self.heads) <= MAX_ROWS, "an Offer leaves too many rows")
        return reader.at + self._segments(reader)[0], added

    def _change(self, reader, row):
        form = reader.uint()
        require(form <= SOME_PRINTED, "a change of no known form")
        had = self._origins.pop(row, set())
        self.heads.pop(row, None)
        if form == REMOVED:
            return 0
        printed = set(reader.bitmap()) if form == SOME_PRINTED else None
        root, added, dropped = reader.raw(32), set(reader.bitmap()), set(reader.bitmap())
        printed = added if printed is None else printed
        reader.raw(4 * len(printed))
        require(printed <= added and not added & had and dropped <= had, "an Offer does not follow from the last")
        self.heads[row], self._origins[row] = root, (had | added) - dropped
        return len(added)

    def _proof(self, reader):
        require(self._provable, "a Proof with no Offer of its own")
        self._provable = False
        reader.raw(PROOF_BYTES)
        return 0, 0

    def _pull(self, reader):
        for _ in self._rows(reader):
            reader.bitmap(), reader.bitmap()
        return reader.at, 0

    def _cells(self, reader):
        cells = sum(len(reader.bitmap()) for _ in self._rows(reader))
        return reader.at, cells

    def _segments(self, reader):
        stubs = 0
        for _, shard, _ in reader.names():
            self.shards.add(shard)
            if size := reader.uint():
                reader.uint(), reader.raw(size)
            else:
                stubs += len(reader.raw(DIGEST_BYTES))
        return stubs, 0

    def _rows(self, reader):
        for row in reader.rows():
            self.shards.add(row[1])
            yield row
