"""One relay or builder."""

import json
import re
import time
from collections.abc import Callable, Iterator, Sequence
from contextlib import contextmanager, suppress
from dataclasses import dataclass
from typing import Any, Literal, Self, TypeVar

import httpx

from .answers import Fate, Fees, Json, PoolItem, Question, Story, Testimony, typed
from .errors import PROBLEM_TYPE, NoAnswer, Problem, Unreachable
from .expect import HeldBody, Unsent
from .genesis import network_of
from .items import Body, Bundle, Kind, hash_text
from .pace import Pace

T = TypeVar("T")
Ack = Literal["replicated", "logged"]
MAX_PAGE = 5000
# A node may lie, so the bytes that it can make a client hold, and wait for, follow from the question.
MAX_PROBLEM_BYTES, SMALL_BYTES, FATE_BYTES, ENTRY_BYTES = 64 << 10, 8 << 10, 512, 2 << 10
STATUS_BYTES, GENESIS_BYTES = 1 << 20, 16 << 20  # for thousands of links, and tens of thousands of seats
MAX_ANSWER_BYTES = 1 << 30  # above a batch of every item that a builder can hold


@dataclass(frozen=True, kw_only=True)
class Filter:
    """Picks the items that meet all of its conditions. It may list 100,000 accounts."""

    senders: Sequence[str] = ()
    recipients: Sequence[str] = ()
    kind: Kind | None = None
    min_fee: int = 0
    payload_prefix: bytes = b""
    events: Sequence[Literal["bodies", "decided", "batch", "included", "expired"]] = ()
    """Those that are wanted, beside gaps. By default they are the first three."""

    def query(self) -> Json:
        return {
            "sender": ",".join(map(hash_text, self.senders)),
            "recipient": ",".join(map(hash_text, self.recipients)),
            "kind": self.kind and int(self.kind),
            "min_fee": self.min_fee,
            "payload_prefix": self.payload_prefix.hex(),
            "events": ",".join(self.events),
        }


# A relay answers a whole tick's submissions at once. HTTPX would allow 100 of them, and keep 20 connections for 5 s. A node keeps one for 2 minutes.
_LIMITS = httpx.Limits(max_connections=None, max_keepalive_connections=None, keepalive_expiry=30)


class Node:
    """One node, or one balancer in front of several. Threads may share it. It never retries.

    Each call raises `Problem` for the node's own error, and `NoAnswer` for anything else.
    Pass an `httpx.Client` for headers, certificates or a proxy. `timeout` is in seconds, and should be above four ticks.
    A call fails after so long a silence, or once it is so far behind 10 KB a second.
    """

    def __init__(self, url: str, *, http: httpx.Client | None = None, timeout: float = 5.0) -> None:
        if not url.strip():
            raise ValueError("a node's address is empty")
        self._base = (url if "://" in url else f"http://{url}").rstrip("/").replace("\\", "%5C")  # old HTTPX ends the host there
        self._http, self._owns_http = http or httpx.Client(limits=_LIMITS), http is None
        self.name = _host_of(self._base)
        """The host and port, without any password."""
        self.address = self.name + httpx.URL(self._base).path
        """The same with the path, by which a gateway may tell its nodes apart."""
        self.timeout = timeout

    @property
    def url(self) -> str:
        """The whole address, with any password, for another program. It raises `ValueError` if that would not be enough to reach the node."""
        if not self._owns_http:
            raise ValueError(f"{self.name} has an HTTP client of your own, which no command can use; give its URL, or use a ServiceProver")
        return self._base

    def close(self) -> None:
        if self._owns_http:
            self._http.close()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def submit(self, bundle: Bundle, *, ack: Ack = "replicated", after: str | None = None, timeout: float | None = None) -> list[Story]:
        """Sends a bundle to a relay. With `after`, it is never in an earlier batch than the item with that ID."""
        return self._submit(bundle, ack, after, content=bytes(bundle), headers={}, timeout=timeout)

    def offer(self, bundle: Bundle, *, ack: Ack = "replicated", after: str | None = None, timeout: float | None = None) -> list[Story] | None:
        """Like `submit`, but lets the relay refuse before the upload. It returns None if nothing was uploaded, and closes its connection."""
        try:
            return self._submit(bundle, ack, after, timeout=timeout, **HeldBody(bytes(bundle)).options())
        except Unsent:
            return None

    def _submit(self, bundle: Bundle, ack: Ack, after: str | None, headers: Json, **options: Any) -> list[Story]:
        ids, query = bundle.ids, {"ack": ack, "sent": int(time.time() * 1000), "after": after and hash_text(after)}
        path, query = ("/v1/items", query) if len(ids) == 1 else ("/v1/bundles", query | {"items": len(ids)})

        def read(said: Json) -> list[Story]:
            return [Story.of(story | {"halt": said.get("halt")}) for story in _about(ids, [said] if len(ids) == 1 else said["items"])]

        return self._json(read, "POST", path, query, most=SMALL_BYTES + ENTRY_BYTES * len(ids), headers=headers | {"Content-Type": "application/octet-stream"}, **options)

    def story(self, item_id: str) -> Story:
        """What this node knows of an item. A 404 does not mean that it was never included: `fates` tells that."""
        item_id = hash_text(item_id)
        return self._json(lambda said: Story.of(*_about([item_id], [said])), "GET", f"/v1/items/{item_id}")

    def fates(self, items: Sequence[Question | Body], *, wait: int = 0) -> list[Fate]:
        """Asks any node about 1 to 1,000 items. It may hold its answer for `wait` seconds, while every item is pending.

        Only a `Body` can be told `never`, and that is this node's word alone: see `Wallet.fates`.
        """
        return self.testimony(items, wait=wait).fates

    def testimony(self, items: Sequence[Question | Body], *, wait: int = 0, hang_up: bool = False) -> Testimony:
        """Is `fates`, with who has told them. With `hang_up` its connection is not used again."""
        ids, places = [hash_text(item.id) for item in items], [""]
        asked = [{"body": item.hex()} if isinstance(item, Body) else {"id": i, "expiry_ms": item.expiry_ms or 0} for i, item in zip(ids, items)]

        def read(said: Json) -> Testimony:
            told = zip(items, map(Fate.of, _about(ids, said["items"])))
            # Nodes of earlier releases say `never` of an ID.
            fates = [Fate(fate.id, "unseen", False, None, None, True) if fate.state == "never" and not isinstance(item, Body) else fate for item, fate in told]
            return Testimony(fates, typed(said.get("node", ""), str), places[-1])

        headers = {"Content-Type": "application/json"} | ({"Prefer": f"wait={wait}"} if wait else {}) | ({"Connection": "close"} if hang_up else {})
        return self._json(
            read, "POST", "/v1/fates", content=json.dumps({"items": asked}), headers=headers, timeout=self.timeout + wait,
            most=SMALL_BYTES + FATE_BYTES * len(ids), opened=lambda answer: places.append(self._place_of(answer)),
        )  # fmt: skip

    def _place_of(self, answer: httpx.Response) -> str:
        """Where an answer came from, since two names may lead to one server. Through a proxy that is not known."""
        named, stream = httpx.URL(self._base), answer.extensions.get("network_stream")
        with suppress(OSError):
            if isinstance(reached := stream and stream.get_extra_info("server_addr"), tuple) and reached[1] == (named.port or {"http": 80, "https": 443}.get(named.scheme)):
                return f"{'127.0.0.1' if reached[0] == '::1' else reached[0].removeprefix('::ffff:')}:{reached[1]}{named.path}"
        return ""

    def genesis(self, network: str) -> Json:
        """The genesis of the network with that ID. It raises `NoAnswer` if the node serves another."""

        def read(said: Json) -> Json:
            if network_of(said) != network:
                raise ValueError(f"it is not of network {network}")
            return said

        return self._json(read, "GET", "/v1/genesis", most=GENESIS_BYTES)

    def fees(self) -> Fees:
        """Asks a relay what fee to offer."""
        return self._json(Fees.of, "GET", "/v1/fees")

    def pool(self, *, sender: str | None = None, recipient: str | None = None) -> Iterator[PoolItem]:
        """Lists a builder's pending items, all or one account's, a page at a time."""
        query: Json = {"sender": sender and hash_text(sender), "recipient": recipient and hash_text(recipient), "limit": MAX_PAGE}
        while True:
            items, query["cursor"] = self._json(lambda page: (list(map(PoolItem.of, page["items"])), page.get("next")), "GET", "/v1/pool", query, most=ENTRY_BYTES * MAX_PAGE)
            yield from items
            if not query["cursor"]:
                return

    def status(self) -> Json:
        """The node's account of itself."""
        return self._json(dict, "GET", "/v1/status", most=STATUS_BYTES)

    def download(self, path: str) -> bytes:
        """Fetches any other path of the API, such as a fate's `evidence`. That and a batch come with the attestation that shows them to be final, if the node can get it."""
        return self.call("GET", path, headers={"Prefer": "attestation"})

    def call(
        self, method: str, path: str, query: Json | None = None, *, timeout: float | None = None, most: int = MAX_ANSWER_BYTES,
        trace: Callable[[str, Json], None] | None = None, opened: Callable[[httpx.Response], None] = lambda _: None, **options: Any,
    ) -> bytes:  # fmt: skip
        """Returns the whole body of a success, which may have at `most` so many bytes."""
        pace = Pace(timeout := timeout or self.timeout)
        pace.moved(len(options.get("content", b"")))

        def traced(event: str, info: Json) -> None:
            pace.begin()
            if trace:
                trace(event, info)

        def fetch() -> bytes:
            with self._open(method, path, query, timeout=httpx.Timeout(timeout, pool=None), extensions={"trace": traced}, **options) as answer:
                pace.begin()  # not every transport traces
                opened(answer)
                if not _succeeded(answer, query):
                    raise self._error(answer, self._read(answer, MAX_PROBLEM_BYTES, pace))
                return self._read(answer, most, pace)

        try:
            return pace.run(fetch)
        except TimeoutError as error:
            raise NoAnswer(f"{self.name} gave no whole answer: {error!r}") from error

    @contextmanager
    def request(self, method: str, path: str, query: Json | None = None, **options: Any) -> Iterator[httpx.Response]:
        """Yields a success, whose body has yet to be read. A failure to read or to understand the body becomes `NoAnswer`."""
        options.setdefault("timeout", httpx.Timeout(self.timeout, pool=None))  # threads beyond the pool's connections wait their turn
        with self._open(method, path, query, **options) as answer:
            if not _succeeded(answer, query):
                raise self._error(answer, self._read(answer, MAX_PROBLEM_BYTES))
            yield answer

    def _read(self, answer: httpx.Response, most: int, pace: Pace | None = None) -> bytes:
        body = bytearray()
        for piece in answer.iter_bytes():
            if pace:
                pace.moved(len(piece))
            body += piece
            if len(body) > most:
                raise NoAnswer(f"{self.name} answered {answer.status_code} with over {most} bytes, as no node does")
        return bytes(body)

    @contextmanager
    def _open(self, method: str, path: str, query: Json | None, **options: Any) -> Iterator[httpx.Response]:
        params = {name: value for name, value in (query or {}).items() if value}
        # From HTTPX 0.28 on, even empty parameters replace the query in a path.
        options["headers"] = options.get("headers", {}) | {"Accept-Encoding": "identity"}
        with self._blamed(path), self._http.stream(method, self._base + path, params=params or None, follow_redirects=False, **options) as answer:
            if answer.headers.get("Content-Encoding", "identity") != "identity":  # HTTPX would unpack it, to any size
                raise NoAnswer(f"{self.name} answered {answer.status_code} with compression, as no node does")
            yield answer

    @contextmanager
    def _blamed(self, path: str) -> Iterator[None]:
        try:
            yield
        except (httpx.ConnectError, httpx.ConnectTimeout) as error:
            raise Unreachable(f"{self.name} can't be reached: {error!r}") from error
        except httpx.HTTPError as error:
            raise NoAnswer(f"{self.name} gave no whole answer: {error!r}") from error
        except (ValueError, LookupError, TypeError, AttributeError, ArithmeticError, RecursionError) as error:
            raise NoAnswer(f"{self.name} did not answer {path} as a node does: {error!r}") from error

    def _json(self, read: Callable[[Json], T], method: str, path: str, query: Json | None = None, *, most: int = SMALL_BYTES, **options: Any) -> T:
        body = self.call(method, path, query, most=most, **options)
        with self._blamed(path):
            return read(json.loads(body))

    def _error(self, answer: httpx.Response, body: bytes) -> Problem | NoAnswer:
        said = json.loads(body) if PROBLEM_TYPE.encode() in body else {}
        if said.get("type") != f"{PROBLEM_TYPE}{said.get('code')}":
            return NoAnswer(f"{self.name} answered {answer.status_code}: {body[:200].decode(errors='replace').strip()!r}")
        problem = Problem(answer.status_code, said)
        if quota := re.search(r'"items";q=(\d+)', answer.headers.get("RateLimit-Policy", "")):
            problem.quota = int(quota[1])
        return problem


def _host_of(url: str) -> str:
    """HTTPX ends the host at the first slash, even within a password, and quotes what it then can't parse."""
    if "@" in url and not re.fullmatch(r"\w+://[^/?#\x00-\x1f\x7f]*@[^@]*", url):
        raise httpx.InvalidURL(f"<credentials>@{url.rpartition('@')[2]}: percent-encode /, ? and # in a password, and @ after the host")
    return httpx.URL(url).netloc.decode()


def _succeeded(answer: httpx.Response, query: Json | None) -> bool:
    return answer.status_code == 200 or (answer.status_code, (query or {}).get("ack")) == (202, "logged")


def _about(ids: list[str], answers: list[Json]) -> list[Json]:
    if [answer["id"] for answer in answers] != ids:
        raise ValueError("the answer is about other items")
    return answers


def nodes_of(nodes: str | Node | Sequence[str | Node]) -> list[Node]:
    listed = [nodes] if isinstance(nodes, str | Node) else nodes
    if not listed:
        raise ValueError("want at least one node")
    return [Node(node) if isinstance(node, str) else node for node in listed]
