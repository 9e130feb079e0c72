import fcntl
import os
import zlib
from hashlib import sha256
from pathlib import Path

import pytest
from tidewater import CommandProver, Payment, Prover, ProverError, ServiceProver
from tidewater.distinct import Dater
from tidewater.items import HEADER


@pytest.mark.parametrize("fields", [{"amount": -1}, {"fee": 2**64}, {"amount": 2.5}, {"payload": bytes(406)}, {"target": "12"}])
def test_a_bad_payment_is_turned_down(fields):
    with pytest.raises(ValueError):
        Payment(**fields)


def test_a_missing_binary_is_named():
    with pytest.raises(ProverError, match="no-such-program.*PATH"):
        CommandProver("genesis.json", program="no-such-program").prove(Payment())


def test_a_service_gets_what_was_signed_and_may_not_change_it(says):
    service = says(lambda request: (200, request.body[:109] + b"proof"), lambda request: (200, request.body[:107] + b"no" + b"proof"))
    prover = ServiceProver(service.url, "0102030405060708", b"key", lambda message, context: sha256(context + message).digest())
    bundle = prover.prove(payment := Payment(amount=250, fee=3, nonce=7, payload=b"hi", expiry_ms=99))
    (body,) = bundle.bodies
    assert (body[1:9].hex(), body.sender, body.amount, body.fee, body.nonce, body.expiry_ms) == ("0102030405060708", sha256(b"key").hexdigest(), 250, 3, 7, 99)
    assert service.requests[0].body == body + b"key" + sha256(b"tidewater/item" + body).digest()
    with pytest.raises(ProverError, match="other items"):
        prover.prove(payment)


class Encoder(Prover):
    def _prove(self, payments):
        return b"".join(HEADER.pack(p.kind, b"", p.expiry_ms, b"", p.nonce, p.fee, b"", p.amount, 0) for p in payments) + b"proof"


def test_equal_payments_are_different_items_or_an_error():
    bundles = [*Encoder().prove_all([Payment(nonce=0, amount=5)] * 20, per_bundle=8), Encoder().prove(Payment(nonce=0, amount=5))]
    assert len({i for bundle in bundles for i in bundle.ids}) == 21
    dated = Payment(nonce=0, expiry_ms=99)
    with pytest.raises(ValueError, match="items 1 and 3 "):
        Encoder().prove(dated, Payment(), dated)
    with pytest.raises(ValueError, match="items 2 and 4 "):
        Encoder().prove_all([Payment(), dated] * 2, per_bundle=2)


def test_equal_payments_with_different_lifetimes_are_different_items(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr("tidewater.prover.DATER", Dater())
    monkeypatch.setattr("time.time", lambda: 1000.0)
    bundles = Encoder().prove_all([Payment(nonce=0, amount=5)] * 3)
    monkeypatch.setattr("time.time", lambda: 1050.0)
    bundles += [Encoder().prove(Payment(nonce=0, amount=i % 10), lifetime=60) for i in range(20)]
    assert len({i for bundle in bundles for i in bundle.ids}) == 23


def test_the_key_file_is_locked_until_the_milliseconds_of_equal_payments_have_passed(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    key, held = tmp_path / "sender.key", []
    key.touch()

    def sleep(seconds: float) -> None:
        with key.open("r+") as other, pytest.raises(BlockingIOError):
            fcntl.lockf(other, fcntl.LOCK_EX | fcntl.LOCK_NB, 1, zlib.crc32(b"1 2 3 " + b"0" * 64 + b" cafe"))  # as in the commands' test
        held.append(seconds)

    monkeypatch.setattr("time.sleep", sleep)
    with pytest.raises(ProverError, match="no-such-program"):
        CommandProver("genesis.json", key, program="no-such-program").prove(*[Payment(nonce=1, fee=2, amount=3, payload=b"\xca\xfe")] * 7, *[Payment()] * 9)
    assert held == [0.007]


def test_nonces_that_are_left_out_rise_and_stated_ones_stay() -> None:
    bundles = [*Encoder().prove_all([Payment(nonce=0), *[Payment()] * 20], per_bundle=8), Encoder().prove(Payment())]
    nonces = [body.nonce for bundle in bundles for body in bundle.bodies]
    assert nonces[0] == 0 and nonces == sorted(set(nonces))


def test_processes_make_different_items_of_equal_payments_in_one_millisecond() -> None:
    Encoder().prove(Payment())  # before the fork
    ids = set()
    for _ in range(4):
        reading, writing = os.pipe()
        if not (child := os.fork()):
            os._exit(not os.write(writing, Encoder().prove(Payment(amount=5)).ids[0].encode()))
        os.close(writing)
        with open(reading) as told:
            ids.add(told.read())
        os.waitpid(child, 0)
    assert len(ids) == 4


def test_an_item_lives_110_seconds_by_default() -> None:
    assert Encoder().prove(Payment()).life_left == pytest.approx(110, abs=0.01)


@pytest.mark.parametrize("lock", ["flock", "lockf"])
@pytest.mark.parametrize("kind", [fcntl.LOCK_EX, fcntl.LOCK_SH])
def test_a_programs_own_lock_on_its_key_file_holds_nothing_up(tmp_path: Path, lock: str, kind: int) -> None:
    with (tmp_path / "sender.key").open("w+") as key:
        getattr(fcntl, lock)(key, kind)
        with pytest.raises(ProverError, match="no-such-program"):
            CommandProver("genesis.json", key.name, program="no-such-program").prove(Payment())


def test_an_empty_sender_is_not_left_out(tmp_path):
    program = tmp_path / "tidewater"
    program.write_text('#!/bin/sh\necho "$*" >&2; exit 2')
    program.chmod(0o700)
    with pytest.raises(ProverError, match="--sender"):
        CommandProver("genesis.json", "", program=program).prove(Payment())
