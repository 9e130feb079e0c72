"""Orders, against a scripted service and a scripted command. examples/python pays them on a real network."""

import json
from dataclasses import replace
from datetime import timedelta
from hashlib import sha256
from pathlib import Path

import httpx
import pytest
from tidewater import (
    CommandProver,
    Forgotten,
    Lapsed,
    Node,
    NotPaid,
    Order,
    Payment,
    Record,
    ServiceProver,
    Undecided,
    Unvouched,
    Wallet,
)

ITEM = "07" * 32


def service_prover(url="127.0.0.1:1"):
    return ServiceProver(url, "01" * 8, b"key", lambda message, context: sha256(context + message).digest())


@pytest.fixture
def order():
    return service_prover().sign_orders(Payment(target="5a" * 32, amount=250), deadline=timedelta(hours=72))[0]


def test_a_service_that_only_pays_orders_needs_no_key():
    prover = ServiceProver("127.0.0.1:1")
    with pytest.raises(ValueError, match="no key"):
        prover.prove(Payment())
    with pytest.raises(ValueError, match="with a key"):
        prover.sign_orders(Payment(), deadline=timedelta(hours=1))


def test_an_order_is_signed_with_no_service_and_reads_back(order):
    assert order.last.expiry_ms - order.start_ms == 72 * 3600_000
    assert order.signature == sha256(b"tidewater/order" + order.last + order.start_ms.to_bytes(8)).digest()
    assert Order.parse(order.line() + "\n") == [order]
    assert order.signature.hex() not in repr(order) and repr(order.signature) not in repr(order)
    for damaged in order.line().replace(str(order.start_ms), str(order.start_ms + 1)), order.line()[:-9], "{}", "[]":
        with pytest.raises(ValueError):
            Order.parse(damaged)
    for deadline in timedelta(days=7, seconds=1), timedelta(seconds=99):
        with pytest.raises(ValueError, match="7 days"):
            service_prover().sign_orders(Payment(), deadline=deadline)


def test_an_order_is_posted_again_when_the_service_has_lost_it(says, order):
    pending = 200, {"order": order.id, "state": "pending"}
    service = says(pending, (404, "gone"), None, (200, {"order": "00" * 32, "state": "lapsed"}), pending, (200, {"order": order.id, "state": "paid", "item": ITEM, "height": 7}))
    fate = Wallet("relay").pay("unused", order, prover=service_prover(service.url), unsent_until_ms=99)
    assert (fate.id, fate.height) == (ITEM, 7)
    assert [request.path for request in service.requests] == ["/pay", f"/orders/{order.id}", "/pay", "/pay", "/pay", f"/orders/{order.id}"]
    assert service.requests[0].body == order.last + b"key" + order.signature
    assert service.requests[0].query == {"wait": "0", "start_ms": str(order.start_ms), "unsent_until_ms": "99", "key_bytes": "3", "signature_bytes": "32"}


def test_an_order_that_a_service_has_had_may_be_paid_whatever_it_later_finds_invalid(says, order):
    service = says((200, {"order": order.id, "state": "pending"}), None, (200, {"order": order.id, "state": "invalid"}))
    with pytest.raises(Undecided):
        Wallet("relay").pay("unused", order, prover=service_prover(service.url), timeout=60)


@pytest.mark.parametrize(
    ("state", "error"),
    [("lapsed", Lapsed), ("rejected", NotPaid), ("invalid", ValueError), ("unvouched", Unvouched), ("forgotten", Forgotten), ("pending", Undecided), ("newer", Undecided)],
)
def test_each_outcome_has_its_error(says, order, state, error):
    with pytest.raises(error) as raised:
        Wallet("relay").pay("unused", order, prover=service_prover(says((200, {"order": order.id, "state": state})).url), timeout=60)
    assert raised.type is error


def scripted(folder: Path, script: str) -> CommandProver:
    (program := folder / "program").write_text(f'#!/bin/sh\necho "$@" >{folder}/arguments; cat >{folder}/input\n{script}')
    program.chmod(0o700)
    return CommandProver("genesis.json", program=program, socket="prover.sock")


def test_the_orders_of_a_command_that_is_killed_are_undecided(tmp_path, order):
    other = replace(order, start_ms=order.start_ms + 1)
    prover = scripted(tmp_path, f"""printf '%s\\n{{"ord' '{json.dumps({"order": other.id, "state": "paid", "item": ITEM, "height": 7})}'; kill -9 $$""")
    outcomes = Wallet(["a", "b"], builders="c", trusted="d").pay_orders("records", [order, other], prover=prover, timeout=5, unsent_until_ms=1500)
    assert [outcome.state for outcome in outcomes] == ["undecided", "paid"]
    assert Order.read(tmp_path / "input") == [order, other]
    flags = "--relay=http://a --relay=http://b --builder=http://c --trust=http://d --prover-socket=prover.sock --unsent-until=1970-01-01T00:00:01.500000+00:00"
    assert set(flags.split()) <= set((tmp_path / "arguments").read_text().split())


def test_a_call_that_cannot_pay_an_order_says_why(tmp_path, order):
    prover = scripted(tmp_path, "echo no such genesis >&2; exit 1")
    with pytest.raises(Undecided, match="no such genesis"):
        Wallet("relay").pay("records", order, prover=prover)
    with pytest.raises(ValueError, match="same item"):
        Wallet("relay").pay_orders("records", [order, order], prover=prover)
    with pytest.raises(ValueError, match="folder"):
        Wallet("relay").pay(Record(tmp_path, "17"), order, prover=prover)
    with pytest.raises(Undecided, match="HTTP client of your own"):
        Wallet(Node("relay", http=httpx.Client())).pay("records", order, prover=prover)


def test_a_service_whose_settings_are_wrong_is_not_asked_again(says, order):
    service = says((200, {"order": order.id, "state": "undecided", "setup": True, "detail": "too few nodes"}))
    with pytest.raises(Undecided, match="too few nodes"):
        Wallet("relay").pay("unused", order, prover=service_prover(service.url), timeout=60)
    assert len(service.requests) == 1


def test_equal_orders_of_one_millisecond_that_state_one_nonce_differ():
    assert len({service_prover().sign_orders(Payment(nonce=0), deadline=timedelta(hours=1))[0].last for _ in range(3)}) == 3
