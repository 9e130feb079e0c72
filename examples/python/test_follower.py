"""Runs follow_pool.py against a scripted builder."""

import runpy
import sys
from collections.abc import Callable, Iterator
from pathlib import Path

import httpx
import pytest
from tidewater import Kind

SHOP = "5a" * 32


def frame(name: bytes, data: bytes = b"") -> bytes:
    rest = bytes([len(name)]) + name + b"\3a-0" + data
    return len(rest).to_bytes(4) + rest


def item(name: str, height: int) -> dict[str, object]:
    said = {"kind": 1, "sender": SHOP, "target": SHOP, "nonce": "0", "fee": "0", "amount": "7", "payload": ""}
    return {"id": name, "expiry_ms": 99, "height": height, "item": said, **said}


def test_it_prints_what_was_pending_and_what_the_stream_missed(monkeypatch: pytest.MonkeyPatch, capsys: pytest.CaptureFixture[str]) -> None:
    pool = [item("pending", 0), item("blob", 0) | {"kind": Kind.BLOB_ROOT}]

    def printed() -> list[str]:
        return [line.split()[0] for line in capsys.readouterr().out.splitlines()]

    def stream() -> Iterator[bytes]:
        yield frame(b"alive")
        assert printed() == ["pending"]
        pool.clear()
        yield frame(b"decided", b'{"height": 6, "time_ms": 999999, "items": 0, "final": false}')
        yield frame(b"gap", b'{"reason": "items", "missed": 1}')
        yield frame(b"batch", b'{"height": 5, "time_ms": 6, "items": 2, "final": true}')
        assert printed() == ["missed"]
        raise InterruptedError

    def builder(request: httpx.Request) -> httpx.Response:
        if request.url.path == "/v1/stream/bodies":
            return httpx.Response(200, headers={"Content-Type": "application/vnd.tidewater.frames"}, content=stream())
        included = {"items": [item("missed", 5), item("pending", 5), item("old", 4)], "searched": {"from_height": 1, "to_height": 5}}
        status = {"ready": True, "height": 5, "chain": {"checkpoint": "4:AAAA"}}
        return httpx.Response(200, json={"/v1/status": status, "/v1/pool": {"items": pool}, "/v1/items": included}[request.url.path])

    http = httpx.Client(transport=httpx.MockTransport(builder))
    monkeypatch.setattr(httpx, "Client", lambda **_: http)
    monkeypatch.setattr("time.monotonic", lambda: 1.0)
    monkeypatch.setattr(sys, "argv", ["follow_pool.py", "builder", SHOP])
    with pytest.raises(InterruptedError):
        runpy.run_path(str(Path(__file__).with_name("follow_pool.py")), run_name="__main__")


def follow(monkeypatch: pytest.MonkeyPatch, stream: Iterator[bytes], answer: Callable[[httpx.Request], object], *args: str) -> None:
    """A builder gives a 503 where the answer is None."""

    def builder(request: httpx.Request) -> httpx.Response:
        if request.url.path == "/v1/stream/bodies":
            return httpx.Response(200, headers={"Content-Type": "application/vnd.tidewater.frames"}, content=stream)
        return httpx.Response(503) if (said := answer(request)) is None else httpx.Response(200, json=said)

    http = httpx.Client(transport=httpx.MockTransport(builder))
    monkeypatch.setattr(httpx, "Client", lambda **_: http)
    monkeypatch.setattr("time.monotonic", lambda: 1.0)
    monkeypatch.setattr("time.sleep", lambda _: None)
    monkeypatch.setattr(sys, "argv", ["follow_pool.py", *args])
    with pytest.raises(InterruptedError):
        runpy.run_path(str(Path(__file__).with_name("follow_pool.py")), run_name="__main__")


@pytest.mark.parametrize("sealer", ["first", "second"])
def test_with_no_chain_it_prints_what_was_sealed_during_a_gap(monkeypatch: pytest.MonkeyPatch, capsys: pytest.CaptureFixture[str], sealer: str) -> None:
    sealed, down = {"first": {900: "old"}, "second": {901: "old"}}, set[str]()  # each builder's batches, by their times

    def stream() -> Iterator[bytes]:
        yield frame(b"alive")
        sealed[sealer][2000] = "missed"
        down.add("second")
        yield frame(b"gap", b'{"reason": "restart", "missed": 0}')
        yield frame(b"batch", b'{"height": 9, "time_ms": 900000, "items": 0, "final": false}')
        down.clear()
        yield frame(b"alive")
        yield frame(b"batch", b'{"height": 10, "time_ms": 902000, "items": 0, "final": false}')
        yield frame(b"gap", b'{"reason": "restart", "missed": 0}')
        raise InterruptedError

    def answer(request: httpx.Request) -> object:  # with no chain, a builder has no /v1/items
        own = list(enumerate(sealed[request.url.host].items(), 1))
        answers = {f"/v1/batches/{height}/items": {"items": [item(name, height)]} for height, (_, name) in own} | {
            "/v1/batches": {"batches": [{"height": height, "time_ms": at, "items": 1} for height, (at, _) in own]},
            "/v1/status": {"ready": True, "height": 0, "time_ms": 1000},
            "/v1/pool": {"items": []},
        }
        return None if request.url.host in down else answers[request.url.path]

    follow(monkeypatch, stream(), answer, "first,second", SHOP)
    assert [line.split()[0] for line in capsys.readouterr().out.splitlines()] == ["missed"]


@pytest.mark.parametrize(("flags", "begins", "printed"), [([], 6, []), (["--after", "4"], 4, ["early"]), (["--after", "0"], 0, ["old", "early"])])
def test_a_follower_that_gets_through_late_says_where_it_begins(
    monkeypatch: pytest.MonkeyPatch, capsys: pytest.CaptureFixture[str], flags: list[str], begins: int, printed: list[str]
) -> None:
    def stream() -> Iterator[bytes]:  # the chain stands still
        yield frame(b"alive")
        raise InterruptedError

    statuses = iter([None, None, {"ready": True, "chain": {"checkpoint": "6:AAAA"}}])
    lists = {"/v1/pool": {"items": []}, "/v1/items": {"items": [item("early", 5), item("old", 4)], "searched": {"from_height": 1, "to_height": 6}}}
    follow(monkeypatch, stream(), lambda request: lists.get(request.url.path) or next(statuses), "builder", SHOP, *flags)
    said = capsys.readouterr()
    assert [line.split()[0] for line in said.out.splitlines()] == printed
    assert f"beginning after batch {begins};" in said.err


def test_with_no_chain_it_prints_what_was_sealed_before_its_stream_opened(monkeypatch: pytest.MonkeyPatch, capsys: pytest.CaptureFixture[str]) -> None:
    def stream() -> Iterator[bytes]:
        yield frame(b"alive")
        raise InterruptedError

    answers = {
        "/v1/status": {"ready": True, "height": 0, "time_ms": 1000},
        "/v1/pool": {"items": []},
        "/v1/batches": {"batches": [{"height": 1, "time_ms": 900, "items": 1}, {"height": 2, "time_ms": 2000, "items": 1}]},
        "/v1/batches/2/items": {"items": [item("missed", 2)]},
    }
    follow(monkeypatch, stream(), lambda request: answers[request.url.path], "builder", SHOP)
    assert [line.split()[0] for line in capsys.readouterr().out.splitlines()] == ["missed"]


def test_it_does_not_begin_after_a_batch_that_is_still_to_come(monkeypatch: pytest.MonkeyPatch, capsys: pytest.CaptureFixture[str]) -> None:
    heights = [7, 6]

    def stream() -> Iterator[bytes]:
        assert not heights
        yield frame(b"alive")
        raise InterruptedError

    lists = {"/v1/pool": {"items": []}, "/v1/items": {"items": [], "searched": {"from_height": 1, "to_height": 7}}}
    follow(monkeypatch, stream(), lambda request: lists.get(request.url.path) or {"ready": True, "chain": {"checkpoint": f"{heights.pop()}:AAAA"}}, "builder", SHOP, "--after", "7")
    assert "waiting for batch 7" in capsys.readouterr().err
