"""Runs follow_pool.py against a scripted builder."""

import runpy
import sys
from collections.abc import Iterator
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
    monkeypatch.setattr(httpx, "Client", lambda: http)
    monkeypatch.setattr("time.monotonic", lambda: 1.0)
    monkeypatch.setattr(sys, "argv", ["follow_pool.py", "builder", SHOP])
    with pytest.raises(InterruptedError):
        runpy.run_path(str(Path(__file__).with_name("follow_pool.py")), run_name="__main__")


@pytest.mark.xfail(reason="bug 1094", raises=AssertionError, strict=True)
def test_with_no_chain_it_prints_what_was_sealed_during_a_gap(monkeypatch: pytest.MonkeyPatch, capsys: pytest.CaptureFixture[str]) -> None:
    def stream() -> Iterator[bytes]:
        yield frame(b"alive")
        sealed.append(item("missed", 1))
        yield frame(b"gap", b'{"reason": "restart", "missed": 0}')
        yield frame(b"alive")
        raise InterruptedError

    def builder(request: httpx.Request) -> httpx.Response:
        if request.url.path == "/v1/stream/bodies":
            return httpx.Response(200, headers={"Content-Type": "application/vnd.tidewater.frames"}, content=stream())
        included = {"items": sealed, "searched": {"from_height": 1, "to_height": len(sealed)}}
        return httpx.Response(200, json={"/v1/status": {"ready": True, "height": len(sealed)}, "/v1/pool": {"items": []}, "/v1/items": included}[request.url.path])

    sealed: list[dict[str, object]] = []
    http = httpx.Client(transport=httpx.MockTransport(builder))
    monkeypatch.setattr(httpx, "Client", lambda: http)
    monkeypatch.setattr("time.monotonic", lambda: 1.0)
    monkeypatch.setattr(sys, "argv", ["follow_pool.py", "builder", SHOP])
    with pytest.raises(InterruptedError):
        runpy.run_path(str(Path(__file__).with_name("follow_pool.py")), run_name="__main__")
    assert capsys.readouterr().out.startswith("missed")
