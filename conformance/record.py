"""What a timetable leaves behind, and all that the checks may look at.

Times are Unix milliseconds by the checker's clock, and IDs are hexadecimal. Nodes are numbered as in the
genesis file: the relays, and then the builders. A status of 0 means that no answer came.
"""

import base64
import dataclasses
import gzip
import hashlib
import json
import time
from dataclasses import dataclass, field
from functools import cache
from typing import NamedTuple, get_args

from acks import Acknowledged

NEVER = float("inf")
_decode = cache(base64.b64decode)


def now():
    return time.time() * 1000


class _Submission(NamedTuple):
    id: str
    expiry: int
    flaw: str         # empty if the item and its proof are valid
    proof_start: str  # its proof's first 16 bytes
    relay: int
    meant: float      # when the schedule said to send it
    sent: float
    answered: float
    status: int
    answer: dict
    retry_after: str
    waited: float = -1  # after the relay's sync, by the Server-Timing header; -1 if the relay had not taken the item
    ack: str = "replicated"


class Submission(_Submission, Acknowledged):
    @property
    def said(self):
        return self.answer

    @property
    def synced(self):
        """When it had, from which the six ticks count."""
        return max(self.sent, self.answered - max(0, self.waited))


class _Bundle(NamedTuple):
    """A request to POST /v1/bundles, with a submission's fields. Unless it is bad or turned away, each item is also a submission."""
    ids: list
    expiries: list
    flaw: str
    proof_start: str
    relay: int
    sent: float
    answered: float
    status: int
    said: dict
    retry_after: str
    waited: float
    ack: str
    asked_first: bool  # with Expect: 100-continue
    uploaded: bool


class Bundle(_Bundle, Acknowledged):
    @property
    def turned_away(self):
        """Whether the answer means, by docs/api.md, that the relay did not accept it."""
        return self.said.get("code") not in (None, "disk_failing", "unconfirmed", "removed", "timeout", "internal")


class Story(NamedTuple):
    id: str
    relay: int
    sent: float
    answered: float
    status: int
    answer: dict


class Frame(NamedTuple):
    """One frame of a builder's stream of bodies."""
    builder: int
    at: float
    name: str
    cursor: str
    dated: float  # by the builder
    items: list   # the hashes of its bodies
    said: dict    # its JSON, if it has any

    def follows(self, before):
        """Whether this is the very next event, or a gap that says what lies between."""
        (last_run, last), (run, number) = before.cursor.split("-"), self.cursor.split("-")
        reason = self.said.get("reason")
        step = 0 if self.name == "alive" else self.said["missed"] if reason == "slow" else 1
        return (reason == "restart") == (run != last_run) and (run != last_run or int(number) == int(last) + step)


class Fates(NamedTuple):
    """A request to POST /v1/fates."""
    node: int
    sent: float
    answered: float
    status: int
    questions: list  # [ID, the expiry that was stated]
    told: list
    bare: list | tuple = ()  # the places of the questions that had no body

    def misworded(self) -> list[dict]:
        """The fates that say `never` or `missed` of an ID, or ask for a body that they were given."""
        return [fate for place, fate in enumerate(self.told) if (fate["state"] == "never" or fate.get("missed") if place in self.bare else fate.get("needs_body"))]


class Announcement(NamedTuple):
    """One segment of a `covered` event."""
    builder: int
    at: float
    tick: int
    shard: int
    origin: int
    digest: str
    items: list
    dated: float = 0  # by the builder
    cursor: str = ""

    @property
    def name(self):
        return self.tick, self.shard, self.origin


class Listing(NamedTuple):
    """The first time that a builder named a batch, in its stream or its list."""
    builder: int
    at: float
    height: int
    time: int
    items: int
    listed: float  # `at` is that of its `decided` event, if it had one


class Decision(NamedTuple):
    """A `decided` event."""
    builder: int
    at: float
    height: int
    time: int
    items: int


class Catalogue(NamedTuple):
    """A successful answer to GET /v1/batches."""
    builder: int
    sent: float
    answered: float
    heights: list


class Download(NamedTuple):
    what: str  # "batch", "seal" or "coverage"
    key: str   # a batch's height, or the covered item's ID
    builder: int
    sent: float
    answered: float
    status: int
    file: str  # a key of Record.files


class Lookup(NamedTuple):
    """A segment asked of a restarted node, before or just after it says that it is ready."""
    node: int
    tick: int
    shard: int
    origin: int
    answered: float
    status: int

    @property
    def name(self):
        return self.tick, self.shard, self.origin


class Status(NamedTuple):
    """A successful answer to GET /v1/status, less its links."""
    node: int
    sent: float
    answered: float
    answer: dict


class Certificate(NamedTuple):
    """A batch with its commit, and what `tidewater verify` made of it with the roster and a checkpoint from the run's end."""
    builder: int
    height: int
    start: str  # of the file, as far as its head goes, in hexadecimal
    exit: int
    said: str


class Strike(NamedTuple):
    """Something that a hostile member sent."""
    sender: int
    receiver: int
    at: float
    what: str
    offence: bool  # whatever state the receiver was in


class Outage(NamedTuple):
    """A time in which no sync of a node's succeeded."""
    node: int
    start: float
    end: float


class Fault(NamedTuple):
    kind: str
    nodes: list
    start: float
    end: float  # when the nodes had been started again, resumed or reconnected


class Life(NamedTuple):
    """One process of a node."""
    node: int
    start: float
    ready: float
    end: float
    crashed: bool     # it ended by itself, or failed to end on SIGTERM
    lost_from: float  # what the node wrote between this time and `start` is not on its disk


class Flow(NamedTuple):
    """One direction of one connection between nodes, as the tap saw it."""
    sender: int
    receiver: int
    protocol: str
    start: float
    end: float
    reads: list      # [time, bytes at the socket]
    beats: list      # their times
    encoding: list   # [time, bytes of set encoding, cells that it tells of] for each message that has any
    proofs: list     # [time, the first 16 bytes]
    exports: list    # [[shard, origin], ...] for each of those that was an Export's
    samples: list    # [cutoff, [[tick, shard, row root], ...], SHA-256 of the proof] for some of the proofs
    shards: list     # of the rows and segments that were named
    backfills: bool  # it had a Have, or a Want that named a cell
    errors: list     # what could not be decoded
    notices: list    # [height, date, the root of the set, the tags of one shard] for each
    striped: list    # as in samples, for the proof of every Export that went in stripes


class Span(NamedTuple):
    start: float
    end: float


@dataclass
class Record:
    scenario: str
    genesis: dict
    hostile: list     # the nodes that turn hostile at any time. No client uses them, and nothing is asked of them
    start: float = 0  # of the load
    end: float = 0    # of the observation
    submissions: list[Submission] = field(default_factory=list)
    bundles: list[Bundle] = field(default_factory=list)
    stories: list[Story] = field(default_factory=list)
    fates: list[Fates] = field(default_factory=list)
    announcements: list[Announcement] = field(default_factory=list)
    frames: list[Frame] = field(default_factory=list)
    listings: list[Listing] = field(default_factory=list)
    decisions: list[Decision] = field(default_factory=list)
    catalogues: list[Catalogue] = field(default_factory=list)
    downloads: list[Download] = field(default_factory=list)
    lookups: list[Lookup] = field(default_factory=list)
    statuses: list[Status] = field(default_factory=list)
    certificates: list[Certificate] = field(default_factory=list)
    strikes: list[Strike] = field(default_factory=list)
    stale: list = field(default_factory=list)   # the IDs of the valid, expired items that hostile relays proved
    floods: dict = field(default_factory=dict)  # how often each thing befell the strangers
    outages: list[Outage] = field(default_factory=list)
    faults: list[Fault] = field(default_factory=list)
    lives: list[Life] = field(default_factory=list)
    flows: list[Flow] = field(default_factory=list)
    overloads: list[Span] = field(default_factory=list)
    stalls: list[Span] = field(default_factory=list)      # when the clients' process was not running
    tap_stalls: list[Span] = field(default_factory=list)  # likewise the tap's
    files: dict = field(default_factory=dict)             # SHA-256 -> base64

    @property
    def relays(self):
        return range(len(self.genesis["relays"]))

    @property
    def builders(self):
        return range(len(self.relays), len(self.relays) + len(self.genesis["builders"]))

    def honest(self, nodes):
        return [node for node in nodes if node not in self.hostile]

    @property
    def chained(self):
        return self.genesis["block_interval_ms"] > 0

    def keep(self, data):
        key = hashlib.sha256(data).hexdigest()
        self.files[key] = base64.b64encode(data).decode()
        return key

    def file(self, key):
        return _decode(self.files[key])

    def save(self, path):
        path.write_bytes(gzip.compress(json.dumps(vars(self)).encode(), compresslevel=1))

    @classmethod
    def load(cls, path):
        values = json.loads(gzip.decompress(path.read_bytes()))
        for column in dataclasses.fields(cls):
            for row in get_args(column.type):
                values[column.name] = [row(*cells) for cells in values[column.name]]
        return cls(**values)


class Listed(list):
    """The entries of a page, and whether it said that it may leave some out."""

    def __init__(self, entries=(), incomplete=False):
        super().__init__(entries)
        self.incomplete = incomplete
