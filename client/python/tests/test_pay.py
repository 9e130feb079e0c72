"""`Wallet.pay` against a chain that includes an item 3 s after a relay took it or a halt ended, if the item lives so long."""

import fcntl
import itertools
import json
import os
import threading
import time
from collections.abc import Callable
from contextlib import suppress
from datetime import timedelta
from pathlib import Path
from typing import Any

import httpx
import pytest
from tidewater import (
    Body,
    Bundle,
    CommandProver,
    Fate,
    Forgotten,
    NameTaken,
    Node,
    NotPaid,
    Payment,
    Prover,
    ProverError,
    Record,
    Undecided,
    Wallet,
)
from tidewater.distinct import Dater
from tidewater.items import encode

NETWORK, SHOP = "01" * 8, "5a" * 32
Handler = Callable[[httpx.Request], httpx.Response]


class Encoder(Prover):
    def _prove(self, payments: list[Payment]) -> bytes:
        return b"".join(encode(payment, NETWORK, "02" * 32) for payment in payments) + b"proof"


class Killed(BaseException):
    pass


def bodies_in(request: httpx.Request) -> tuple[Body, ...]:
    return Bundle.from_bytes(request.content, int(request.url.params.get("items", 1))).bodies


def stories(bodies: tuple[Body, ...]) -> httpx.Response:
    told = [{"id": body.id, "state": "accepted"} for body in bodies]
    return httpx.Response(200, json=told[0] if len(told) == 1 else {"items": told})


def telling(request: httpx.Request, state: Callable[[str, int], str]) -> httpx.Response:
    asked = [(Body.fromhex(q["body"]).id, Body.fromhex(q["body"]).expiry_ms) if "body" in q else (q["id"], q["expiry_ms"]) for q in json.loads(request.content)["items"]]
    told = [(i, state(i, expiry)) for i, expiry in asked]
    return httpx.Response(200, json={"items": [{"id": i, "state": s, "final": s in ("included", "never"), "height": 7 if s == "included" else None} for i, s in told]})


class Ledger:
    def __init__(self, relays: int = 4, halt: float = 0) -> None:
        Path("genesis.json").write_text(json.dumps({"block_interval_ms": 2000, "relays": [{}] * relays, "builders": [{}] * 4, "segment_items": 100}))
        self.taken: dict[str, tuple[Body, float]] = {}
        self.uploads: list[tuple[tuple[Body, ...], str | None]] = []
        self.resumes, self.on_upload = time.time() + halt, lambda _: None

    def state(self, item: str, expiry_ms: int) -> str:
        if item in self.taken and (due := max(self.taken[item][1], self.resumes) + 3) < expiry_ms / 1000 and time.time() >= due:
            return "included"
        return "never" if time.time() > max(expiry_ms / 1000, self.resumes) + 3 else "pending" if item in self.taken else "unseen"

    def paid(self) -> list[Body]:
        time.sleep(max(0, self.resumes - time.time()) + 240)
        return [body for body, _ in self.taken.values() if self.state(body.id, body.expiry_ms) == "included"]

    def __call__(self, request: httpx.Request) -> httpx.Response:
        if request.url.path == "/v1/status":
            return httpx.Response(200, json={"network": NETWORK, "ready": True, "time_ms": int(1000 * time.time())})
        if request.url.path == "/v1/fates":
            return telling(request, lambda item, expiry: "pruned" if time.time() > max(expiry / 1000, self.resumes) + 2000 else self.state(item, expiry))
        self.on_upload(bodies := bodies_in(request))
        self.uploads.append((bodies, request.url.params.get("after")))
        for body in bodies:
            self.taken.setdefault(body.id, (body, time.time()))
        self.on_upload(bodies)
        return stories(bodies)

    def liar(self, lie: str) -> Handler:
        """It accepts every item, and passes it on only if the lie is that it is not included."""

        def lying(request: httpx.Request) -> httpx.Response:
            if request.url.path == "/v1/fates":
                return telling(request, lambda *_: lie)
            return stories(bodies_in(request)) if request.method == "POST" and lie in ("included", "pending") else self(request)

        return lying

    def turning_down(self, status: int, code: str, *, resends: bool = False, when: Callable[[tuple[Body, ...]], object] = bool) -> Handler:
        """If it resends, it is a proxy that has lost another relay's success."""

        def relay(request: httpx.Request) -> httpx.Response:
            if request.url.path not in ("/v1/items", "/v1/bundles") or not when(bodies_in(request)):
                return self(request)
            if resends:
                self(request)
            return httpx.Response(status, json={"type": f"urn:tidewater:problem:{code}", "code": code})

        return relay


def unreachable(_: httpx.Request) -> httpx.Response:
    raise httpx.ConnectError("refused")


def nodes(kind: str, *handlers: Handler) -> list[Node]:
    return [Node(f"{kind}{i}", http=httpx.Client(transport=httpx.MockTransport(handler), trust_env=False)) for i, handler in enumerate(handlers)]


def pay(*relays: Handler, payments: tuple[Payment, ...] = (Payment(target=SHOP, amount=250),), timeout: float = 3000, name: str = "Invoice/17", **others: Any) -> list[Fate]:
    return Wallet(nodes("relay", *relays), **others).pay_all(Record("payments", name), payments, prover=Encoder(), genesis="genesis.json", timeout=timeout)


@pytest.fixture(autouse=True)
def folder(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.chdir(tmp_path)
    Path("payments").mkdir()
    Path("payments/begun.txt").touch()


def test_a_payment_outlasts_a_halt_and_is_remembered_for_ever() -> None:
    ledger = Ledger(halt=900)
    (fate,) = pay(ledger)
    first, second = (body for body, _ in ledger.taken.values())
    assert ledger.paid() == [second] and fate.id == second.id and first.nonce == second.nonce != 0
    assert pay(unreachable) == [fate]
    assert json.loads(Path("payments/%49nvoice%2F17/4.json").read_text()) == {
        "format": 1, "issues": [{"line": 1, "id": second.id, "item": second.hex(), "state": "included", "height": 7}],
    }  # fmt: skip


def killed_at(fatal: int, monkeypatch: pytest.MonkeyPatch) -> bool:
    ledger, steps, synced, link = Ledger(halt=120), itertools.count(), set[str](), os.link

    def step() -> None:
        if next(steps) == fatal:
            raise Killed

    def sync(descriptor: int) -> None:
        step()
        if (record := Path("payments", str(fatal))).exists() and os.path.samestat(os.fstat(descriptor), record.stat()):
            synced.update(issue["id"] for page in record.glob("*.json") for issue in json.loads(page.read_text())["issues"])

    def upload(bodies: tuple[Body, ...]) -> None:
        step()
        assert bodies[0].id in synced, "a power cut could take the item from the record"

    ledger.on_upload = upload
    with monkeypatch.context() as patched:
        patched.setattr(os, "fsync", sync)
        patched.setattr(os, "link", lambda *paths: link(*paths) or step())
        with suppress(Killed):
            pay(ledger, name=str(fatal))
        if killed := next(steps) > fatal:
            pay(ledger, name=str(fatal))
    assert len(ledger.paid()) == 1
    return killed


def test_a_wallet_that_is_killed_at_any_step_pays_once(monkeypatch: pytest.MonkeyPatch) -> None:
    assert next(fatal for fatal in itertools.count() if not killed_at(fatal, monkeypatch)) > 20


def test_a_process_that_is_overtaken_issues_nothing(monkeypatch: pytest.MonkeyPatch) -> None:
    ledger, link = Ledger(), os.link

    def paused(*paths: Path) -> None:
        monkeypatch.setattr(os, "link", link)
        pay(ledger)
        link(*paths)

    monkeypatch.setattr(os, "link", paused)
    assert [fate.id for fate in pay(ledger)] == list(ledger.taken)


@pytest.mark.parametrize(("status", "code"), [(429, "over_rating"), (429, "fee_too_low"), (422, "declined"), (422, "expired"), (422, "expires_too_soon")])
def test_behind_a_proxy_that_resends_a_payment_is_made_once(status: int, code: str) -> None:
    ledger = Ledger()
    assert [fate.id for fate in pay(ledger.turning_down(status, code, resends=True))] == list(ledger.taken)


def test_a_payment_whose_fate_is_forgotten_stops() -> None:
    ledger = Ledger()
    with pytest.raises(Undecided):
        pay(ledger, timeout=1)
    time.sleep(3600)
    for _ in range(2):
        with pytest.raises(Forgotten):
            pay(ledger)
    assert [fate.id for fate in pay(ledger, trusted=nodes("archive", ledger.liar("included")))] == list(ledger.taken)


@pytest.mark.parametrize("lie", ["never", "included", "pruned", "pending", "unseen"])
@pytest.mark.parametrize("halt", [0, 150])
@pytest.mark.parametrize("builders", [False, True])
def test_no_liars_within_the_fault_model_change_a_payment(lie: str, halt: float, builders: bool) -> None:
    ledger = Ledger(relays=20, halt=halt)
    liar = ledger.liar(lie)
    fates = pay(liar, ledger, builders=nodes("builder", liar, ledger, ledger)) if builders else pay(liar, liar, ledger, ledger, ledger)
    assert [fate.id for fate in fates] == [body.id for body in ledger.paid()]


def test_more_liars_in_a_row_than_an_item_has_tries_are_passed() -> None:
    ledger = Ledger(relays=400)
    fates = pay(*[ledger.liar("pending")] * 12, ledger, trusted=nodes("own", ledger))
    assert [fate.id for fate in fates] == [body.id for body in ledger.paid()]


@pytest.mark.parametrize("seats", [4, 10])
def test_a_liar_is_not_believed_for_lack_of_others(seats: int) -> None:
    ledger = Ledger(relays=seats)
    with pytest.raises(Undecided):
        pay(ledger.liar("never"), ledger if seats == 4 else unreachable, timeout=300)
    assert len(ledger.taken) == 1


def test_nothing_is_issued_that_could_not_be_followed() -> None:
    ledger = Ledger(relays=10)
    with pytest.raises(ValueError, match="relays: 1 of 2"):
        pay(ledger)
    with pytest.raises(NotPaid):
        pay(unreachable, unreachable, timeout=60)
    with pytest.raises(ValueError, match="key file"):
        Wallet(nodes("relay", ledger, ledger)).pay(Record("payments", "1"), Payment(), prover=CommandProver("genesis.json"), genesis="genesis.json")
    assert not list(Path("payments").glob("*/*"))


def test_equal_payments_of_one_millisecond_under_two_names_are_both_made(monkeypatch: pytest.MonkeyPatch) -> None:
    ledger, sleep = Ledger(), time.sleep

    def rival(seconds: float) -> None:
        """Another process comes while the first waits for anything, and leaves once it has issued."""
        monkeypatch.setattr(time, "sleep", sleep)
        monkeypatch.setattr("tidewater.prover.DATER", Dater())
        with suppress(ProverError, Undecided):
            pay(ledger, payments=(Payment(nonce=0),), name="second", timeout=-1)
        sleep(seconds)

    monkeypatch.setattr("tidewater.prover.DATER", Dater())
    monkeypatch.setattr(time, "sleep", rival)
    for name in "first", "second":
        pay(ledger, payments=(Payment(nonce=0),), name=name)
    assert len(ledger.paid()) == 2


@pytest.mark.parametrize(
    ("odd", "slow_ms", "complaint"),
    [({"role": "builder"}, 0, "is a builder"), ({"role": "follower"}, 0, "is a follower"), ({"network": "02" * 8}, 0, "is of network"), ({}, 115_000, "115 s behind"), ({}, -200_000, "200 s ahead")],
)
def test_nothing_is_issued_that_no_relay_would_take(odd: dict[str, str], slow_ms: int, complaint: str) -> None:
    Ledger()
    status = {"network": NETWORK, "ready": True, "time_ms": int(1000 * time.time()) + slow_ms} | odd
    with pytest.raises(ValueError, match=complaint):
        pay(lambda _: httpx.Response(200, json=status), timeout=5)
    assert not list(Path("payments").glob("*/*"))


def test_a_call_that_reaches_no_relay_learns_that_another_has_paid() -> None:
    ledger = Ledger()

    def down_meanwhile(request: httpx.Request) -> httpx.Response:
        pay(ledger)
        return unreachable(request)

    assert [fate.id for fate in pay(down_meanwhile, timeout=60)] == list(ledger.taken)


def test_a_disk_that_fills_after_an_item_is_sent_leaves_the_payment_undecided(monkeypatch: pytest.MonkeyPatch) -> None:
    def full(*_: Path) -> None:
        raise OSError("No space left on device")

    ledger = Ledger()
    with monkeypatch.context() as patched, pytest.raises(Undecided, match="No space"):
        ledger.on_upload = lambda _: patched.setattr(os, "link", full)
        pay(ledger)
    assert [fate.id for fate in pay(ledger)] == list(ledger.taken)


def test_one_address_that_is_given_twice_counts_once() -> None:
    (relay,) = nodes("relay", Ledger(relays=10))
    with pytest.raises(ValueError, match="relays: 1 of 2"):
        Wallet([relay, Node("http://relay0/")]).pay(Record("payments", "1"), Payment(), prover=Encoder(), genesis="genesis.json", timeout=-1)


def test_a_liar_neither_chooses_the_height_nor_costs_an_items_life() -> None:
    ledger = Ledger(relays=10)

    def misplacing(request: httpx.Request) -> httpx.Response:
        told = ledger(request).json()
        return httpx.Response(200, json={"items": [fate | {"height": 8} for fate in told["items"]]} if request.url.path == "/v1/fates" else told)

    assert pay(misplacing, ledger, ledger)[0].height == 7
    began = time.time()
    pay(ledger.liar("pending"), ledger, ledger, name="18")
    assert time.time() - began < 10


def test_a_page_and_the_way_to_it_are_synced_before_its_item_is_sent(monkeypatch: pytest.MonkeyPatch) -> None:
    ledger, synced = Ledger(), set[int]()

    def upload(_: tuple[Body, ...]) -> None:
        assert {os.stat(path).st_ino for path in (".", "payments", "payments/1", "payments/1/1.json")} <= synced

    ledger.on_upload = upload
    monkeypatch.setattr(os, "fsync", lambda descriptor: synced.add(os.fstat(descriptor).st_ino))
    pay(ledger, name="1")


def test_a_page_that_is_out_of_turn_pays_nothing() -> None:
    ledger = Ledger()
    pay(ledger, name="1")
    Path("payments/1/3.json").write_bytes(Path("payments/1/1.json").read_bytes())
    with pytest.raises(Undecided, match="3.json"):
        pay(ledger, name="1")


def test_names_that_look_escaped_have_their_own_records() -> None:
    assert len({Record("payments", name).path for name in ("A", "a", "%41", "%", "%25", ".", "..")}) == 7


def test_a_name_is_one_payments() -> None:
    ledger = Ledger()
    with pytest.raises(Undecided):
        pay(ledger, timeout=1)
    for _ in range(3):  # while it lives, before its ending is recorded, and after
        with pytest.raises(NameTaken):
            pay(ledger, payments=(Payment(target=SHOP, amount=251),))
        assert len(ledger.paid()) == 1


def test_no_damage_to_a_record_pays_twice() -> None:
    ledger = Ledger(halt=150)
    pay(ledger, name="1")
    Path("payments/1/4.json").unlink()
    issued = (page := Path("payments/1/3.json")).read_bytes()
    for damaged in b"", *(issued[:at] + bytes([issued[at] ^ 1]) + issued[at + 1 :] for at in range(len(issued))):
        page.write_bytes(damaged)
        with pytest.raises(Undecided):
            pay(ledger, name="1")
    page.write_bytes(issued)
    Path("payments/1/2.json").unlink()
    with pytest.raises(Undecided):
        pay(ledger, name="1")
    assert len(ledger.taken) == 2


LINES = tuple(Payment(target=SHOP, amount=amount) for amount in range(250))


@pytest.mark.parametrize("most", [100, 30, 1])
def test_lines_go_in_order_in_bundles_that_the_relays_take(most: int) -> None:
    ledger = Ledger(halt=150)
    fates = pay(ledger.turning_down(413, "oversized", when=lambda bodies: len(bodies) > most), payments=LINES)
    paid = ledger.paid()
    assert [body.id for body in paid] == [fate.id for fate in fates] and [body.amount for body in paid] == list(range(250))
    assert [body.nonce for body in paid] == sorted({body.nonce for body in paid})
    assert all(after == (paid[bodies[0].amount - 1].id if bodies[0].amount else None) for bodies, after in ledger.uploads if bodies[0] in paid)


def test_no_line_is_paid_behind_one_that_every_relay_rejects() -> None:
    ledger = Ledger()
    relay = ledger.turning_down(422, "declined", when=lambda bodies: any(body.amount == 123 for body in bodies))
    with pytest.raises(NotPaid, match="declined"):
        pay(relay, relay, payments=LINES)
    assert [issue.state for issue in Record("payments", "Invoice/17").lines] == ["included"] * 123 + ["never"] * 127
    pay(relay, relay, payments=(*LINES[:123], Payment(target=SHOP, amount=999), *LINES[124:]))
    assert [body.amount for body in ledger.paid()] == [*range(123), 999, *range(124, 250)]


CASES = json.loads((Path(__file__).parents[2] / "testdata/records.json").read_text())


@pytest.mark.parametrize("case", CASES, ids=[case["why"] for case in CASES])
def test_a_payment_has_one_record(case: dict[str, Any]) -> None:
    ledger, prover, paid = Ledger(), Encoder(), encode(Payment(target=SHOP, amount=250, nonce=0, expiry_ms=10**12), NETWORK, "02" * 32)
    Path("key").touch()
    for path, content in ((Path(path), content) for path, content in case["files"].items()):
        path.parent.mkdir(parents=True, exist_ok=True)
        if content.startswith("->"):
            path.symlink_to(content[2:])
        elif content == "PAID":
            path.mkdir()
            for page, state in enumerate([{"state": "issued"}, {"state": "included", "height": 7}], 1):
                (path / f"{page}.json").write_text(json.dumps({"format": 1, "issues": [{"line": 1, "id": paid.id, "item": paid.hex()} | state]}))
        else:
            path.write_text(content.replace("SENDER", paid.sender).replace("INODE", str(os.stat("key").st_ino)))
    if "linked" in case:
        os.link(case["linked"], "linked")
    if "dated" in case:
        os.utime(case["dated"], (1e9, 1e9))
    prover.key_file = case.get("key", "key")

    def pay_it() -> Fate:
        record = Record(case["folder"], case["name"]) if "folder" in case else Record.beside(prover.key_file, case["name"])
        return Wallet(nodes("relay", ledger)).pay(record, Payment(target=SHOP, amount=250), prover=prover, genesis="genesis.json")

    if case["want"] == "refused":
        with pytest.raises(ValueError if "looks like" in case["why"] else Undecided):
            pay_it()
        assert not ledger.taken
    elif case["want"] == "paid":
        assert pay_it().id == paid.id and not ledger.taken
    else:
        assert [pay_it().id] == list(ledger.taken) and Path(case["want"], "2.json").exists()


def broken_at(fatal: int, lasts: bool, monkeypatch: pytest.MonkeyPatch) -> bool:
    ledger, calls, name = Ledger(), itertools.count(), f"{fatal}-{lasts}"

    def breaking(call: Callable[..., Any]) -> Callable[..., Any]:
        def broken(*args: Any) -> Any:
            if (number := next(calls)) == fatal or number > fatal and lasts:
                raise RuntimeError("broken")
            return call(*args)

        return broken

    with monkeypatch.context() as patched:
        for owner, attribute in (os, "fsync"), (os, "link"), (time, "sleep"), (Encoder, "_prove"), (threading.Thread, "start"):
            patched.setattr(owner, attribute, breaking(getattr(owner, attribute)))
        patched.setattr(threading, "excepthook", lambda _: None)
        try:
            pay(ledger, name=name)
        except Undecided:
            pass
        except RuntimeError:
            assert not ledger.taken, f"an item was sent, and call {fatal} raised an error that means that it is not paid"
    reached = next(calls) > fatal
    assert [fate.id for fate in pay(ledger, name=name)] == list(ledger.taken)
    return reached


@pytest.mark.parametrize("lasts", [False, True])
def test_whichever_call_fails_no_error_says_not_paid_of_what_is_paid(lasts: bool, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(os, "fsync", lambda _: None)
    assert next(fatal for fatal in itertools.count() if not broken_at(fatal, lasts, monkeypatch)) > 20


def test_a_mistake_in_a_second_call_leaves_a_payment_undecided() -> None:
    ledger = Ledger()
    with pytest.raises(Undecided):
        pay(ledger, timeout=1)
    with pytest.raises(Undecided) as raised:
        pay(ledger, payments=(Payment(target=SHOP, amount=251),))
    assert isinstance(raised.value, NameTaken)
    Path("genesis.json").unlink()
    with pytest.raises(Undecided):
        pay(ledger)


@pytest.mark.parametrize("answer", ['{"items": [{"id": "ID", "state": "included", "final": true, "height": []}]}', '{"items": [{"id": "ID", "state": {}}]}', "[" * 20_000], ids=["height", "state", "depth"])
def test_a_liars_odd_answer_stops_no_payment(answer: str) -> None:
    ledger = Ledger(relays=10)

    def liar(request: httpx.Request) -> httpx.Response:
        return httpx.Response(200, text=answer.replace("ID", ledger(request).json()["items"][0]["id"])) if request.url.path == "/v1/fates" else ledger(request)

    assert [fate.id for fate in pay(liar, ledger, ledger)] == list(ledger.taken)


def test_a_payment_has_no_default_recipient() -> None:
    ledger = Ledger()
    with pytest.raises(ValueError, match="no target"):
        pay(ledger, payments=(Payment(amount=250),))
    with pytest.raises(ValueError, match="no target"):
        Encoder().sign_orders(Payment(amount=250), deadline=timedelta(hours=1))
    assert not ledger.taken


def test_where_a_sync_leaves_a_page_in_the_drives_cache_the_cache_is_flushed(monkeypatch: pytest.MonkeyPatch) -> None:
    flushed: set[tuple[int, int]] = set()
    monkeypatch.setattr(fcntl, "F_FULLFSYNC", 51, raising=False)  # as on macOS
    monkeypatch.setattr(fcntl, "fcntl", lambda descriptor, command: flushed.add((os.fstat(descriptor).st_ino, command)))
    pay(Ledger(), name="1")
    assert {(os.stat(path).st_ino, 51) for path in (".", "payments", "payments/1", "payments/1/1.json")} <= flushed


def seated(seat: str, node: Handler) -> Handler:
    return lambda request: httpx.Response(200, json=node(request).json() | {"node": seat}) if request.url.path == "/v1/fates" else node(request)


@pytest.mark.parametrize("other", ["relay 3", "follower"])
def test_only_distinct_members_end_a_payment(other: str) -> None:
    ledger = Ledger(relays=10)
    liar = seated("relay 3", ledger.liar("never"))
    with pytest.raises(Undecided, match="too few nodes"):
        pay(liar, seated(other, ledger.liar("never")), timeout=300)
    assert [fate.id for fate in pay(liar, seated("relay 3", ledger), seated("relay 4", ledger))] == list(ledger.taken)


def test_a_payment_stops_at_a_node_that_takes_no_items() -> None:
    with pytest.raises(NotPaid, match="wrong_role"):
        pay(Ledger().turning_down(404, "wrong_role"), timeout=200)
