"""Runs the paying recipes again and again, against a chain that is only a list. It needs tidewater on the PATH."""

import io
import json
import os
import runpy
import shutil
import sqlite3
import subprocess
import sys
import time
from contextlib import closing, redirect_stderr
from pathlib import Path

import httpx
import pytest
from tidewater import Body, Bundle, CommandProver, Payment
from tidewater.genesis import network_of

SHOP, OTHER = "5a" * 32, "5b" * 32


class Chain:
    """Includes what it is sent, but lets the next item of each nonce in `expiring` expire, and can't tell of the nonces in `pruned`."""

    def __init__(self) -> None:
        self.ended: dict[str, tuple[Body, str]] = {}
        self.expiring: set[int] = set()
        self.pruned: set[int] = set()
        self.declined: set[int] = set()
        self.refusals: dict[str, tuple[int, str]] = {}  # of any bundle of over three items, by relay
        self.ahead_ms, self.network = 0, signed(0).bodies[0].network

    def take(self, bundle: Bundle) -> None:
        for body in bundle.bodies:
            self.ended.setdefault(body.id, (body, "never" if body.nonce in self.expiring else "included"))
            self.expiring.discard(body.nonce)

    def fate(self, asked: dict[str, str]) -> dict[str, object]:
        whole = Body.fromhex(asked.get("body", ""))
        item, expiry = (whole.id, whole.expiry_ms) if whole else (asked["id"], int(asked["expiry_ms"]))
        body, state = self.ended.get(item, (whole, "never" if expiry < 1000 * time.time() else "unseen"))
        state = "pruned" if body and body.nonce in self.pruned else state
        return {"id": item, "state": state, "final": state in ("included", "never"), "height": 7 if state == "included" else None}

    def __call__(self, request: httpx.Request) -> httpx.Response:
        if request.url.path == "/v1/status":
            return httpx.Response(200, json={"ready": True, "network": self.network, "time_ms": int(1000 * time.time()) + self.ahead_ms})
        if request.url.path == "/v1/fates":
            return httpx.Response(200, json={"items": [self.fate(asked) for asked in json.loads(request.content)["items"]]})
        bundle = Bundle.from_bytes(request.content, int(request.url.params.get("items", 1)))
        refusal = self.refusals.get(request.url.host) if len(bundle.bodies) > 3 else None
        if refusal := (422, "declined") if any(body.nonce in self.declined for body in bundle.bodies) else refusal:
            return httpx.Response(refusal[0], json={"type": f"urn:tidewater:problem:{refusal[1]}", "code": refusal[1]})
        self.take(bundle)
        stories = [{"id": item, "state": "accepted"} for item in bundle.ids]
        return httpx.Response(200, json={"items": stories} if stories[1:] else stories[0])

    def paid(self) -> list[tuple[int, str]]:
        return [(body.nonce, body.target) for body, state in self.ended.values() if state == "included"]


@pytest.fixture
def chain(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> Chain:
    """Time passes only by sleeping."""
    monkeypatch.chdir(tmp_path)
    subprocess.run(["tidewater", "genesis", "--relays=1", "--prover=free"], check=True)
    subprocess.run(["tidewater", "keygen", "sender"], check=True)
    made, now = Chain(), [time.time()]
    http = httpx.Client(transport=httpx.MockTransport(made), trust_env=False)
    monkeypatch.setattr(httpx, "Client", lambda **_: http)
    monkeypatch.setattr(time, "sleep", lambda seconds: now.append(now[-1] + seconds))
    monkeypatch.setattr(time, "time", lambda: now[-1])
    monkeypatch.setattr(time, "monotonic", lambda: now[-1])
    monkeypatch.setattr(sys, "argv", [])
    return made


def run(recipe: str, *args: object) -> str:
    """Returns the complaint, or nothing after a success."""
    sys.argv[:] = [recipe, "first,second", *map(str, args)]
    try:
        with redirect_stderr(io.StringIO()) as complaint:
            runpy.run_path(str(Path(__file__).with_name(f"{recipe}.py")), run_name="__main__")
    except SystemExit as failure:
        return f"status {failure.code}: {complaint.getvalue()}"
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
    assert "another payment's" in run("pay_once", 17, OTHER, 7)
    assert "another payment's" in run("pay_once", 17, SHOP, 8)
    assert chain.paid() == [(17, SHOP)]


def test_an_invoice_that_may_be_paid_has_its_own_status(chain: Chain) -> None:
    assert not run("pay_once", 17, SHOP, 7)
    assert "status 1" in run("pay_once", 17, SHOP, 8)
    assert "status 2" in run("pay_once", "+17", SHOP, 7)
    assert "status 3" in run("pay_once", 17, SHOP, 7, "--trust=")
    Path("genesis.json").unlink()
    assert "status 3" in run("pay_once", 17, SHOP, 7)


def test_nothing_is_paid_again_once_the_records_are_gone(chain: Chain) -> None:
    assert not run("pay_once", 17, SHOP, 7) + bulk(rows(1))
    shutil.rmtree("sender.key.payments")
    for said in run("pay_once", 17, SHOP, 7), bulk(rows(1)):
        assert "status 3" in said and "has no records" in said
    assert len(chain.ended) == 2


def test_a_file_that_is_moved_or_linked_is_paid_once(chain: Chain) -> None:
    assert not bulk(rows(1))
    Path("done").mkdir()
    Path("latest.csv").symlink_to(Path("day.csv").rename("done/day.csv"))
    assert not run("send_bulk", "done/day.csv") + run("send_bulk", "latest.csv")
    assert len(chain.ended) == 1


def test_a_link_that_is_pointed_at_another_export_pays_nothing_again(chain: Chain) -> None:
    for export in Path("first.csv"), Path("second.csv"):
        export.write_text(f"1,{SHOP},250\n")
        Path("latest.csv").unlink(missing_ok=True)
        Path("latest.csv").symlink_to(export)
        assert not run("send_bulk", "latest.csv")
        time.sleep(5)
    assert not run("send_bulk", "first.csv")
    assert len(chain.ended) == 1


def test_a_piped_list_is_refused(chain: Chain) -> None:
    reading, writing = os.pipe()
    with open(reading):
        with open(writing, "w") as pipe:
            print(f"1,{SHOP},250", file=pipe)
        assert "not a regular file" in run("send_bulk", f"/dev/fd/{reading}")
    assert not chain.ended


def test_a_record_that_an_earlier_release_kept_beside_its_file_is_honoured(chain: Chain) -> None:
    chain.take(earlier := signed(1, 2))
    Path("day.csv.payments/lines").mkdir(parents=True)
    issues = [{"line": line, "id": body.id, "item": body.hex(), "state": "issued"} for line, body in enumerate(earlier.bodies, 1)]
    Path("day.csv.payments/lines/1.json").write_text(json.dumps({"format": 1, "issues": issues}))
    time.sleep(5)
    assert not bulk(rows(1, 2))
    assert len(chain.ended) == 2


def begin_by_hand() -> None:
    """The changelog's step for a key that is older than the folder of records."""
    Path("sender.key.payments").mkdir(exist_ok=True)
    Path("sender.key.payments/begun.txt").touch()


def old_books(path: str, *bundles: Bundle, fates: dict[str, str] | None = None) -> None:
    """Writes what the recipes kept in SQLite."""
    begin_by_hand()
    with closing(sqlite3.connect(path)) as db, db:
        if path == "payments.db":
            db.execute("CREATE TABLE signed (invoice TEXT, attempt INTEGER, bundle BLOB, PRIMARY KEY (invoice, attempt))")
            db.executemany("INSERT INTO signed VALUES (?, ?, ?)", [(str(b.bodies[0].nonce), attempt, bytes(b)) for attempt, b in enumerate(bundles)])
        else:
            db.execute("CREATE TABLE signed (place INTEGER PRIMARY KEY, bundle BLOB, items INTEGER)")
            db.executemany("INSERT INTO signed (bundle, items) VALUES (?, ?)", [(bytes(b), len(b.bodies)) for b in bundles])
        db.execute("CREATE TABLE fates (id TEXT PRIMARY KEY, state TEXT, height INTEGER)")
        db.executemany("INSERT INTO fates VALUES (?, ?, ?)", [(item, state, 7 if state == "included" else None) for item, state in (fates or {}).items()])


def test_a_fast_clock_sends_no_item_with_other_terms(chain: Chain) -> None:
    old_books("payments.db", signed(17))
    chain.pruned = {17}
    time.sleep(111)
    assert "forgotten" in run("pay_once", 17, OTHER, 7)
    assert not chain.ended


def test_old_books_of_invoices_are_honoured(chain: Chain) -> None:
    expired, forgotten, included = signed(1), signed(2), signed(3)
    chain.take(forgotten)
    chain.take(included)
    time.sleep(3600)
    chain.take(again := signed(1))
    old_books("payments.db", expired, forgotten, included, again, unsent := signed(4), fates={expired.ids[0]: "never", included.ids[0]: "included"})
    chain.pruned = {2, 3}
    assert ["forgotten" in said if (said := run("pay_once", invoice, SHOP, 7)) else "paid" for invoice in range(1, 6)] == ["paid", True, "paid", "paid", "paid"]
    assert sorted(chain.paid()) == [(nonce, SHOP) for nonce in range(1, 6)] and unsent.ids[0] in chain.ended


def test_old_books_of_a_half_finished_file_are_honoured(chain: Chain) -> None:
    first, second = signed(1, 2), signed(3, 4, 5)
    chain.expiring = {2}
    chain.take(first)
    time.sleep(200)
    chain.take(again := signed(2))
    old_books("day.csv.signed", first, second, again, fates={first.ids[0]: "included", first.ids[1]: "never", second.ids[0]: "never"})
    chain.pruned = {1}
    assert "line 5 is not what was signed" in bulk(rows(1, 2, 3, 4))
    assert not bulk(rows(1, 2, 3, 4, 5))
    assert chain.paid() == [(nonce, SHOP) for nonce in range(1, 6)]


def test_old_books_that_cannot_be_read_stop_everything(chain: Chain) -> None:
    for path in "payments.db", "day.csv.signed":
        Path(path).write_text("damaged " * 100)
    assert "can't be read" in run("pay_once", 17, SHOP, 7) and "can't be read" in bulk(rows(1))
    assert not chain.ended


@pytest.mark.parametrize("column", ["INTEGER", "TEXT"])
def test_neighbouring_long_invoices_are_each_paid_once(chain: Chain, column: str) -> None:
    first = 9300000000000000001
    begin_by_hand()
    with sqlite3.connect("payments.db") as db:
        db.execute(f"CREATE TABLE signed (invoice {column}, attempt INTEGER, bundle BLOB, PRIMARY KEY (invoice, attempt))")
        db.execute("INSERT INTO signed VALUES (?, 0, ?)", (str(first), bytes(earlier := signed(first))))
    chain.take(earlier)
    for invoice in first + 1, first, first + 1:
        assert not run("pay_once", invoice, SHOP, 7)
    assert chain.paid() == [(first, SHOP), (first + 1, SHOP)]


def test_the_books_outlast_the_builders_memory(chain: Chain) -> None:
    chain.expiring = {17}
    for _ in range(3):
        assert not run("pay_once", 17, SHOP, 7)
        chain.pruned = {17}
    assert len(chain.ended) == 2


def test_books_of_another_network_show_nothing_paid(chain: Chain) -> None:
    assert not run("pay_once", 17, SHOP, 7) + bulk(rows(1))
    subprocess.run(["tidewater", "genesis", "--relays=1", "--prover=free", "--dir=other"], check=True)
    Path("other/genesis.json").replace("genesis.json")
    assert "another payment's" in run("pay_once", 17, SHOP, 7)
    assert "line 1 is not what was signed" in bulk(rows(1))


@pytest.mark.parametrize(("nonces", "line"), [((4, 5, 6), 1), ((1, 2, 3, 4), 4), ((1, 2), 3)])
def test_another_file_with_the_same_name_is_refused(chain: Chain, nonces: tuple[int, ...], line: int) -> None:
    assert not bulk(rows(1, 2, 3))
    assert f"line {line} is not what was signed" in bulk(rows(*nonces))
    assert len(chain.paid()) == 3


def test_a_rerun_pays_just_the_lines_that_were_listed_as_not_paid(chain: Chain) -> None:
    chain.expiring, chain.pruned = {2, 3, 5}, {6}
    said = bulk(rows(1, 2, 3, 4, 5, 6))
    assert "not paid: lines 2-3, 5." in said and "perhaps paid: lines 6." in said
    chain.pruned, chain.declined = set(), {5}
    assert "not paid: lines 5." in bulk(rows(1, 2, 3, 4, 5, 6))
    chain.declined = set()
    assert not bulk(rows(1, 2, 3, 4, 5, 6))
    chain.pruned = set(range(7))
    assert not bulk(rows(1, 2, 3, 4, 5, 6))
    assert sorted(chain.paid()) == [(nonce, SHOP) for nonce in range(1, 7)]


def test_books_with_no_fates_and_a_repeated_item_still_open(chain: Chain) -> None:
    begin_by_hand()
    earlier = signed(1, 2)
    chain.take(earlier := Bundle((*earlier.bodies, earlier.bodies[0]), earlier.proof))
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


@pytest.mark.parametrize("codes", ["checker_failing checker_failing", "no_credit no_credit", "oversized not_ready", "not_ready over_quota"])
def test_bundles_become_smaller_if_some_relay_refused_their_size(chain: Chain, codes: str) -> None:
    chain.refusals = {relay: (413 if code == "oversized" else 503, code) for relay, code in zip(["first", "second"], codes.split())}
    assert not bulk(rows(*range(40)))
    assert chain.paid() == [(nonce, SHOP) for nonce in range(40)]


def test_nothing_is_signed_by_a_slow_clock(chain: Chain) -> None:
    chain.ahead_ms = 3_600_000
    assert "s behind that of first" in bulk(rows(1))
    assert "s behind that of first" in run("pay_once", 1, SHOP, 7)
    assert not list(Path().glob("*.payments/*/*"))


@pytest.mark.parametrize("flags", ["", "--shards=4 --fan-in=4 --tick=1s --proof-system=other --max-proof-bytes=8192 --name=é", "--block-interval=0"])
def test_python_gives_a_genesis_the_id_that_the_command_does(tmp_path: Path, flags: str) -> None:
    said = subprocess.check_output(["tidewater", "genesis", "--relays=40", "--prover=free", f"--dir={tmp_path}", *flags.split()], text=True, stderr=subprocess.STDOUT)
    assert network_of(json.loads((tmp_path / "genesis.json").read_bytes())) in said
