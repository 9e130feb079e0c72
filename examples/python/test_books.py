"""Runs the paying recipes again and again, against a chain that is only a list. It needs tidewater on the PATH."""

import runpy
import sqlite3
import subprocess
import sys
import time
from pathlib import Path

import pytest
import tidewater
from tidewater import (
    Body,
    Bundle,
    CommandProver,
    Fate,
    Node,
    Payment,
    Problem,
    Story,
    Undecided,
    Wallet,
)
from tidewater.failover import Failover

SHOP, OTHER = "5a" * 32, "5b" * 32


class Chain(Wallet):
    """Includes what it is sent, but lets the nonces in `expiring` expire, and can't tell of those in `pruned`."""

    def __init__(self) -> None:
        self.ended: dict[Body, Fate] = {}
        self.expiring: set[int] = set()
        self.pruned: set[int] = set()
        self.ahead_ms, self.name, self.relays = 0, "relay", [self]

    def status(self) -> dict[str, object]:
        return {"ready": True, "time_ms": 1000 * time.time() + self.ahead_ms}

    def submit(self, bundle: Bundle, **_: object) -> list[Story]:
        self.fates(bundle.bodies)
        return []

    def fates(self, items: tuple[Body, ...], **_: object) -> list[Fate]:
        for body in items:
            self.ended.setdefault(body, Fate(body.id, "never" if body.nonce in self.expiring else "included", True, 7, None))
        return [Fate(body.id, "pruned", False, None, None) if body.nonce in self.pruned else self.ended[body] for body in items]

    def paid(self) -> list[tuple[int, str]]:
        return [(body.nonce, body.target) for body, fate in self.ended.items() if fate.state == "included"]


@pytest.fixture
def chain(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> Chain:
    monkeypatch.chdir(tmp_path)
    subprocess.run(["tidewater", "genesis", "--relays=1", "--prover=free"], check=True)
    subprocess.run(["tidewater", "keygen", "sender"], check=True)
    made = Chain()
    monkeypatch.setattr(tidewater, "Wallet", lambda _: made)
    monkeypatch.setattr(sys, "argv", [])
    return made


def run(recipe: str, *args: object) -> str:
    """Returns the complaint, or nothing after a success."""
    sys.argv[:] = [recipe, "relay", *map(str, args)]
    try:
        runpy.run_path(str(Path(__file__).with_name(f"{recipe}.py")), run_name="__main__")
    except (SystemExit, Undecided) as failure:
        return str(failure)
    return ""


def bulk(text: str, encoding: str = "utf-8") -> str:
    Path("day.csv").write_bytes(text.encode(encoding))
    return run("send_bulk", "day.csv")


def rows(*nonces: int) -> str:
    return "".join(f"{nonce},{SHOP},7\n" for nonce in nonces)


def signed(*nonces: int) -> Bundle:
    return CommandProver("genesis.json", "sender.key").prove(*(Payment(nonce=n, target=SHOP, amount=7, fee=3) for n in nonces))


def test_an_invoice_is_paid_only_on_its_own_terms(chain: Chain) -> None:
    assert not run("pay_once", 17, SHOP, 7)
    assert not run("pay_once", "017", "0x" + SHOP.upper(), 7)
    assert "nothing was paid" in run("pay_once", 17, OTHER, 7)
    assert "nothing was paid" in run("pay_once", 17, SHOP, 8)
    assert chain.paid() == [(17, SHOP)]


def test_a_fast_clock_sends_no_item_with_other_terms(chain: Chain, monkeypatch: pytest.MonkeyPatch) -> None:
    chain.expiring = chain.pruned = {17}
    assert "Run this again" in run("pay_once", 17, OTHER, 7)
    sent: list[Bundle] = []
    ahead = time.time() + 111
    monkeypatch.setattr(time, "time", lambda: ahead)
    monkeypatch.setattr(chain, "submit", sent.append)
    assert run("pay_once", 17, SHOP, 7)
    assert not sent


@pytest.mark.parametrize("column", ["INTEGER", "TEXT"])
def test_neighbouring_long_invoices_are_each_paid_once(chain: Chain, column: str) -> None:
    first = 9300000000000000001
    with sqlite3.connect("payments.db") as db:
        db.execute(f"CREATE TABLE signed (invoice {column}, attempt INTEGER, bundle BLOB, PRIMARY KEY (invoice, attempt))")
        db.execute("INSERT INTO signed VALUES (?, 0, ?)", (str(first), bytes(earlier := signed(first))))
    chain.submit(earlier)
    for invoice in first + 1, first, first + 1:
        assert not run("pay_once", invoice, SHOP, 7)
    assert chain.paid() == [(first, SHOP), (first + 1, SHOP)]


def test_the_books_outlast_the_builders_memory(chain: Chain) -> None:
    chain.expiring = {17}
    assert "run this again" in run("pay_once", 17, SHOP, 7)
    chain.expiring = set()
    for _ in range(2):
        chain.ended = {body: Fate(body.id, "pruned", False, None, None) for body in chain.ended}
        assert not run("pay_once", 17, SHOP, 7)
    assert len(chain.ended) == 2


def test_books_of_another_network_show_nothing_paid(chain: Chain) -> None:
    assert not run("pay_once", 17, SHOP, 7) + bulk(rows(1))
    subprocess.run(["tidewater", "genesis", "--relays=1", "--prover=free", "--dir=other"], check=True)
    Path("other/genesis.json").replace("genesis.json")
    assert "nothing was paid" in run("pay_once", 17, SHOP, 7)
    assert "another network" in bulk(rows(1))


@pytest.mark.parametrize(("nonces", "line"), [((4, 5, 6), 1), ((1, 2, 3, 4), 4), ((1, 2), 3)])
def test_another_file_with_the_same_name_is_refused(chain: Chain, nonces: tuple[int, ...], line: int) -> None:
    assert not bulk(rows(1, 2, 3))
    assert f"line {line} is not what was signed" in bulk(rows(*nonces))
    assert len(chain.paid()) == 3


def test_a_rerun_pays_just_the_lines_that_were_listed_as_not_paid(chain: Chain) -> None:
    chain.expiring, chain.pruned = {2, 3, 5}, {6}
    said = bulk(rows(1, 2, 3, 4, 5, 6))
    assert "not paid: lines 2-3, 5." in said and "perhaps paid: lines 6." in said
    chain.expiring, chain.pruned = set(), set()
    assert not bulk(rows(1, 2, 3, 4, 5, 6))
    chain.pruned = set(range(7))
    assert not bulk(rows(1, 2, 3, 4, 5, 6))
    assert sorted(chain.paid()) == [(nonce, SHOP) for nonce in range(1, 7)]


def test_books_with_no_fates_and_a_repeated_item_still_open(chain: Chain) -> None:
    earlier = signed(1, 2)
    chain.submit(earlier := Bundle((*earlier.bodies, earlier.bodies[0]), earlier.proof))
    with sqlite3.connect("day.csv.signed") as db:
        db.execute("CREATE TABLE signed (place INTEGER PRIMARY KEY, bundle BLOB, items INTEGER)")
        db.execute("INSERT INTO signed VALUES (0, ?, 3)", [bytes(earlier)])
    assert "line 3: it repeats line 1" in bulk(rows(1, 2, 1))
    assert not bulk(rows(1, 2))
    assert len(chain.paid()) == 2


@pytest.mark.parametrize("text", [f"\n{rows(1, 2)},,\n\n", "Nonce,Recipient,Amount\r\n" + rows(1, 2), rows(1, 2).replace(",", ";"), rows(1, 2).replace(",5a", ", 0x5a")])
def test_a_file_is_read_as_people_save_it(chain: Chain, text: str) -> None:
    assert not bulk(text, "utf-8-sig")
    assert chain.paid() == [(1, SHOP), (2, SHOP)]


def test_a_bad_file_pays_nobody(chain: Chain) -> None:
    for bad in f"2,{SHOP},1,000", f"2,{SHOP},7.5", "2,,7", f"2,{SHOP}":
        assert "line 3: " in bulk(f"{rows(1)}\n{bad}")
    assert "line 1: " in bulk("amount,recipient,nonce\n" + rows(1))
    assert "UTF-8" in bulk(rows(1), "utf-16")
    assert not bulk("")
    assert not chain.ended


@pytest.mark.parametrize("recipe", ["pay_once", "send_bulk"])
def test_a_commit_also_syncs_its_folder(recipe: str, tmp_path: Path) -> None:
    extra = 3
    books = runpy.run_path(str(Path(__file__).with_name(f"{recipe}.py")))["Books"](str(tmp_path / "books"))
    assert books.db.execute("PRAGMA synchronous").fetchone() == (extra,)


def sizes_of_three_failed_tries(chain: Chain, lines: int) -> list[int]:
    chain.expiring = set(range(lines))
    for _ in range(3):
        assert f"not paid: lines 1-{lines}" in bulk(rows(*range(lines)))
    return [items for (items,) in sqlite3.connect("day.csv.signed").execute("SELECT items FROM signed ORDER BY place")]


def test_each_new_try_has_smaller_bundles(chain: Chain) -> None:
    assert sizes_of_three_failed_tries(chain, 30) == [30] + [3] * 10 + [1] * 30


@pytest.mark.parametrize(("codes", "last"), [("not_ready", 2), ("checker_failing", 1), ("oversized not_ready", 1), ("not_ready over_quota", 1)])
def test_bundles_become_many_only_if_some_relay_refused_their_size(chain: Chain, monkeypatch: pytest.MonkeyPatch, codes: str, last: int) -> None:
    relays = {Node(f"http://127.0.0.1:{port}"): code for port, code in enumerate(codes.split(), 1)}  # never dialled

    def refuse(relay: Node) -> list[Story]:
        raise Problem(413 if relays[relay] == "oversized" else 503, {"code": relays[relay]})

    def submit(*_: object, **__: object) -> list[Story]:
        try:
            return Failover(list(relays)).first_success(refuse, 0)
        except Problem as problem:
            raise tidewater.NotAccepted(problem) from problem

    monkeypatch.setattr(chain, "submit", submit)
    assert sizes_of_three_failed_tries(chain, 40) == [40] + [4] * 10 + [last] * (40 // last)


def test_nothing_is_signed_by_a_slow_clock(chain: Chain) -> None:
    chain.ahead_ms = 3_600_000
    assert "s behind that of relay" in bulk(rows(1))
    assert "s behind that of relay" in run("pay_once", 1, SHOP, 7)
    for books in "day.csv.signed", "payments.db":
        assert not sqlite3.connect(books).execute("SELECT * FROM signed").fetchall()
