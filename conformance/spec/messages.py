"""docs/protocol/links.md: what one end of a link says. Only the messages that describe sets are read in full."""

from .codec import PROOF_BYTES, Reader, require
from .commitments import heads_of, read_label
from .files import read_segment
from .stripes import Striped

BEAT, OFFER, PROOF, PULL, SEGMENTS, NOTICE_PULL, NOTICE, INQUIRY, VERDICT, HAVE, WANT, AMENDMENT_PULL, AMENDMENT, EXPORT, ASK, LOAN, VOUCHERS, SECRET_PULL, SECRET, NEWS = range(1, 21)
STRIPED, STRIPE, STRIPE_PULL = range(21, 24)
FILLER = bytes([254])
REMOVED, ALL_PRINTED, SOME_PRINTED = range(3)
MAX_ROWS, DIGEST_BYTES, PRINT_BYTES, TAG_BYTES = 256, 32, 4, 16
MEMBER_KEY_BYTES, SIGNATURE_BYTES, KEM_KEY_BYTES, CIPHERTEXT_BYTES = 1312, 2420, 1216, 1120


def skip_mark(reader):
    if reader.uint():
        reader.int(), reader.raw(16)


def witnessing(reader):
    """Reads past what a Beat says is witnessed, and its pledges."""
    if reader.flag():
        skip_news(reader)


def skip_news(reader):
    skip_mark(reader)
    for _ in range(reader.uint()):
        reader.uint(), reader.uint(), skip_mark(reader), reader.uint(), reader.uint()
        flags = reader.uint()
        require(flags < 32, "a pledge with unknown flags")
        require(not flags & 2 or reader.uint(), "a pledge that is unsure, with no height")
        if flags & 4:
            require(reader.uint() and reader.uint() <= 1 << 42, "a pledge that dates no life, or too long a one")
            reader.int()
        require(not flags & 8 or reader.uint(), "a pledge that lacks a batch, with no height")
        reader.raw(TAG_BYTES)


class Speaker:
    """One direction of one link."""

    def __init__(self):
        self.heads = {}      # of the set as last offered: row -> root
        self.cutoff = None   # of the latest Offer
        self.shards = set()  # of every row and segment that it has named
        self.export = None   # its cutoff, and the digest of each name, if an Export has come since that Offer
        self.striped = None  # the Striped that stands for that Export, whose statement this link alone does not tell
        self.dealt = b""     # the last stripe that it sent as a dealer
        self.backfills = False  # it has sent a Have, or a Want that names a cell
        self.latest = None   # the tick and the joined items of the last segment that it pushed or answered with
        self._origins, self._provable = {}, False

    def says(self, message):
        """Takes a message, or raises Invalid. Returns how many of its bytes are set encoding, and the cells that it adds."""
        if message == FILLER:
            return 0, 0
        require(message and BEAT <= message[0] <= STRIPE_PULL, f"a message of no known kind, which begins {message[:8].hex()}")
        reader = Reader(message)
        kind = reader.raw(1)[0]
        read = {BEAT: self._beat, OFFER: self._offer, PROOF: self._proof, PULL: self._pull, SEGMENTS: self._segments,
                HAVE: self._have, WANT: self._want, EXPORT: self._export, VOUCHERS: self._vouchers,
                SECRET_PULL: self._secret_pull, SECRET: self._secret, NEWS: self._news, STRIPED: self._striped, STRIPE: self._stripe}.get(kind)
        if not read:
            return 0, 0
        size, cells = read(reader)
        reader.end()
        return size, cells

    def statement(self):
        """The cutoff and the heads of which a Proof would now be."""
        return (self.export[0], heads_of(self.export[1])) if self.export else (self.cutoff, self.heads)

    def _beat(self, reader):
        reader.int(), reader.int(), reader.int()
        state = reader.uint()
        require(state < 8192, "a clock has no such state")
        for field in (reader.int, reader.uint, reader.flag, reader.flag, reader.flag, reader.uint):
            field()
        if state & 8:
            reader.int()
        if state & 16:
            skip_mark(reader)
        witnessing(reader)
        if reader.flag():
            reader.int()
            require(max(reader.uint(), reader.uint()) <= 60_000, "a report's landing or slot is over a minute")
            reader.flag(), reader.uint(), reader.uint()
        for _ in range(reader.uint()):  # hearsay
            reader.uint(), reader.uint(), reader.uint()
        reader.int()
        for _ in range(reader.uint()):  # feeds
            reader.uint()
        reader.bitmap(), reader.bitmap(), reader.flag()  # routes, express, awaits
        for _ in range(reader.uint()):  # unvouched
            reader.uint(), reader.int(), reader.uint()
        return 0, 0

    def _vouchers(self, reader):
        for _ in range(reader.uint()):
            if reader.uint() % 2:
                require(reader.uint() <= 3, "a voucher's check has no such depth")
                reader.uint(), reader.uint()
            reader.uint(), reader.int(), reader.raw(TAG_BYTES)
        return 0, 0

    def _news(self, reader):
        skip_news(reader)
        return 0, 0

    def _secret_pull(self, reader):
        reader.uint(), reader.bitmap()
        require(reader.uint() <= 8, "a SecretPull has made too many hops")
        reader.raw(MEMBER_KEY_BYTES + KEM_KEY_BYTES + SIGNATURE_BYTES)
        return 0, 0

    def _secret(self, reader):
        reader.uint(), reader.uint(), reader.raw(32 + MEMBER_KEY_BYTES + CIPHERTEXT_BYTES + SIGNATURE_BYTES)
        return 0, 0

    def _offer(self, reader):
        if reader.flag():
            reader.raw(16)
            self.heads, self._origins = {}, {}
        else:
            require(self.cutoff is not None, "a link's first Offer is no reset")
        self.cutoff, self.export, self.striped, self._provable = reader.int(), None, None, True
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
        reader.raw(PRINT_BYTES * len(printed))
        require(printed <= added and not added & had and dropped <= had, "an Offer does not follow from the last")
        self.heads[row], self._origins[row] = root, (had | added) - dropped
        return len(added)

    def _export(self, reader):
        cutoff, segments = reader.int(), [read_segment(reader, name) for name in reader.names()]
        require(all(segment.items for segment in segments), "an Export has a stub")
        require(all(a.name < b.name for a, b in zip(segments, segments[1:])), "an Export's names do not rise")
        self._cells(reader)  # that are late
        self.shards.update(segment.name[1] for segment in segments)
        self.export, self._provable = (cutoff, {segment.name: segment.digest for segment in segments}), True
        self.striped = None
        return 0, 0  # as in any message, whole segments are not set encoding

    def _striped(self, reader: Reader) -> tuple[int, int]:
        size, hashes = reader.uint(), tuple(reader.raw(DIGEST_BYTES) for _ in range(reader.uint()))
        require(size and hashes, "a Striped with no bytes or no stripes")
        self.export, self.striped, self._provable = (0, {}), Striped(size, hashes), True
        return 0, 0

    def _stripe(self, reader: Reader) -> tuple[int, int]:
        to_pass_on, stripe = reader.bitmap(), reader.raw(reader.uint())
        if to_pass_on:
            self.dealt = stripe
        return 0, 0

    def _proof(self, reader):
        require(self._provable, "a Proof with no Offer or Export of its own")
        self._provable = False
        reader.raw(PROOF_BYTES)
        return 0, 0

    def _pull(self, reader):
        for _ in self._rows(reader):
            reader.bitmap(), reader.bitmap()
        return reader.at, 0

    def _have(self, reader):
        self.backfills = True
        cells, _gone, _described = self._cells(reader), self._cells(reader), reader.bitmap()
        return reader.at, cells

    def _want(self, reader):
        cells = self._cells(reader)
        self.backfills |= cells > 0
        return reader.at, cells

    def _cells(self, reader):
        return sum(len(reader.bitmap()) for _ in self._rows(reader))

    def _segments(self, reader):
        stubs = 0
        for tick, shard, _ in reader.names():
            self.shards.add(shard)
            if size := reader.uint():
                read_label(reader)
                self.latest = tick, reader.raw(size)
            else:
                stubs += len(reader.raw(DIGEST_BYTES))
        return stubs, 0

    def _rows(self, reader):
        for row in reader.rows():
            self.shards.add(row[1])
            yield row
