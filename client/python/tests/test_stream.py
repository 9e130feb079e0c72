import struct
from itertools import islice
from urllib.parse import parse_qsl

import pytest
from tidewater import (
    Batch,
    Bodies,
    Body,
    Endings,
    Filter,
    Gap,
    Kind,
    Problem,
    subscribe,
)

BODY = struct.pack(">B8xQ32sQQ32sQH", 2, 99, b"\1" * 32, 2**64 - 1, 3, b"\2" * 32, 250, 300) + b"p" * 300


def frame(name, cursor, data=b""):
    rest = bytes([len(name)]) + name.encode() + bytes([len(cursor)]) + cursor.encode() + data
    return struct.pack(">I", len(rest)) + rest


def test_a_body_has_its_fields():
    b = Body(BODY)
    assert (b.kind, b.expiry_ms, b.sender, b.nonce, b.fee, b.target, b.amount, b.payload) == (2, 99, "01" * 32, 2**64 - 1, 3, "02" * 32, 250, b"p" * 300)


def test_it_resumes_after_the_last_whole_frame_and_fails_over(says):
    bodies, batch = struct.pack(">Q", 77) + BODY * 1000, b'{"height": 5, "time_ms": 6, "items": 7, "final": true}'
    first = says(
        (200, frame("alive", "a-0") + frame("bodies", "a-1", bodies) + frame("novelty", "a-2", b"?") + frame("bodies", "a-3", bodies)[:-1]),
        (502, "<h1>Bad gateway</h1>"),
    )
    second = says((200, frame("gap", "b-0", b'{"reason": "restart", "missed": 0}') + frame("batch", "b-1", batch)))
    only = Filter(senders=["0x" + "AB" * 32, "cd" * 32], kind=Kind.BLOB_ROOT, min_fee=3, payload_prefix=b"p")
    events = list(islice(subscribe([first.url, second.url], only), 3))
    assert events == [Bodies("a-1", 77, [BODY] * 1000), Gap("b-0", "restart", 0), Batch("b-1", 5, 6, 7, True)]
    asked = {"sender": "ab" * 32 + "," + "cd" * 32, "kind": "2", "min_fee": "3", "payload_prefix": "70"}
    assert [request.query for request in first.requests + second.requests] == [asked, *[asked | {"cursor": "a-2"}] * 2]


def test_it_ends_if_every_builder_rejects_the_request(says):
    relay = says((404, {"type": "urn:tidewater:problem:wrong_role", "code": "wrong_role"}))
    with pytest.raises(Problem, match="wrong_role"):
        next(subscribe([relay.url, relay.url]))


def test_a_long_filter_that_no_builder_takes_is_an_error(says):
    builder = says((431, "Request Header Fields Too Large"), None, (200, frame("gap", "b-0", b'{"reason": "slow", "missed": 1}')))
    with pytest.raises(ValueError, match="200 accounts"):
        next(subscribe([builder.url] * 2, Filter(recipients=["ab" * 32] * 200)))


def test_it_tells_on_request_that_the_stream_is_open(says):
    assert next(subscribe(says((200, frame("alive", "a-0"))).url, heartbeats=True)).cursor == "a-0"


def test_a_long_filter_is_posted_and_endings_come_on_request(says):
    node = says((200, frame("included", "a-0", struct.pack(">Q", 5) + BODY) + frame("expired", "a-0", struct.pack(">Q", 5) + BODY * 2)))
    events = list(islice(subscribe(node.url, Filter(recipients=["ab" * 32] * 200, events=["included", "expired"])), 2))
    assert events == [Endings("a-0", "included", 5, [BODY]), Endings("a-0", "expired", 5, [BODY] * 2)]
    assert node.requests[0].query == {"events": "included,expired"}
    assert parse_qsl(node.requests[0].body.decode()) == [("recipient", ",".join(["ab" * 32] * 200))]
