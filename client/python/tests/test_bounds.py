import gzip
import threading
import time
from collections.abc import Iterator
from pathlib import Path

import httpx
import pytest
from tidewater import CommandProver, NoAnswer, Node, Payment, ProverError, Question
from tidewater.pace import until


def test_an_endless_error_is_not_held() -> None:
    def endless() -> Iterator[bytes]:
        yield from [bytes(1 << 16)] * 16
        pytest.fail("it has read a megabyte of an error")

    http = httpx.Client(transport=httpx.MockTransport(lambda _: httpx.Response(503, content=endless())))
    with pytest.raises(NoAnswer):
        Node("relay", http=http).status()


def node_that_says(answer: httpx.Response) -> Node:
    return Node("relay", http=httpx.Client(transport=httpx.MockTransport(lambda _: answer)), timeout=0.1)


def test_an_answer_is_bounded_by_its_question() -> None:
    def endless() -> Iterator[bytes]:
        yield from [b" " * 1000] * 100
        pytest.fail("it has read 100 KB about one item")

    with pytest.raises(NoAnswer):
        node_that_says(httpx.Response(200, content=endless())).fates([Question("00" * 32)])


def test_a_packed_answer_is_not_unpacked() -> None:
    with pytest.raises(NoAnswer, match="compression"):
        node_that_says(httpx.Response(200, content=iter([gzip.compress(b"{}")]), headers={"Content-Encoding": "gzip"})).status()


def test_no_bytes_earn_a_call_time_past_its_callers_deadline() -> None:
    given_up = threading.Event()

    def stalling() -> Iterator[bytes]:
        yield b" " * 900_000  # which would earn 90 s
        given_up.wait(30)
        yield b"{}"

    with until(time.monotonic() + 0.2), pytest.raises(NoAnswer):
        node_that_says(httpx.Response(200, content=stalling())).status()
    given_up.set()


def test_a_silent_command_is_left_at_its_callers_deadline(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    (program := tmp_path / "program").write_text("#!/bin/sh\nexec sleep 30")
    program.chmod(0o700)
    monkeypatch.setattr("tidewater.prover.GRACE", 0.1)
    with until(time.monotonic()), pytest.raises(ProverError, match="in time"):
        CommandProver("genesis.json", program=program).prove(Payment())
