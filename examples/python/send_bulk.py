"""send_bulk.py RELAYS FILE

Sends the lines of a file, each NONCE,RECIPIENT,AMOUNT, in their order. It uses genesis.json and sender.key in this folder.
It saves what it has signed, and how each item ended, in FILE.signed. So a second run pays nobody twice, and pays the lines that an earlier run has listed as not paid.
"""

import csv
import json
import math
import sqlite3
import sys
import time
from contextlib import suppress
from itertools import groupby, pairwise
from pathlib import Path

from tidewater import (
    Body,
    Bundle,
    CommandProver,
    NotAccepted,
    OutOfOrder,
    Payment,
    Problem,
    Stopped,
    TidewaterError,
    Undecided,
    Wallet,
)

FEE = 3
HEADER = ["nonce", "recipient", "amount"]
SMALL_BUNDLE = 100  # for a second try
SHRINK = 10  # by how much bundles are cut at each new try
FEW_BUNDLES = 30  # they are cut into no more, unless a relay's quota or its application has refused one
MOST_BUNDLES = 500  # of a later try, or the first could expire while the rest are proven


def read(path: str) -> dict[Payment, int]:
    """Returns the file's payments in order, each with its line. A bad line refuses the whole file."""
    try:
        lines = Path(path).read_text(encoding="utf-8-sig").split("\n")
    except UnicodeError:
        sys.exit(f"{path} is not UTF-8 text; save it as CSV in UTF-8. Nothing was sent")
    payments: dict[Payment, int] = {}
    rows = csv.reader(lines, delimiter=max(",;\t", key=next(filter(str.strip, lines), "").count), skipinitialspace=True)
    try:
        for row in rows:
            cells = [cell.strip().lower() for cell in row]
            if not any(cells) or cells[:3] == HEADER:
                continue
            if len(cells) < 3 or any(cells[3:]):
                raise ValueError(f"it has {len(cells)} fields")
            payment = Payment(nonce=int(cells[0]), target=cells[1], amount=int(cells[2]), fee=FEE)
            if payments.setdefault(payment, rows.line_num) != rows.line_num:
                sys.exit(f"{path}, line {rows.line_num}: it repeats line {payments[payment]}; give each payment its own nonce. Nothing was sent")
    except (ValueError, csv.Error) as error:
        sys.exit(f"{path}, line {rows.line_num}: want NONCE,RECIPIENT,AMOUNT: {error}. Nothing was sent")
    return payments


def payment_of(body: Body) -> Payment:
    return Payment(nonce=body.nonce, target=body.target, amount=body.amount, fee=FEE)


class Books:
    """What was signed, and how each item ended. Builders forget a fate within the hour."""

    def __init__(self, path: str) -> None:
        self.path, self.db = path, sqlite3.connect(path, timeout=300)  # another run may be signing
        self.db.execute("PRAGMA synchronous = EXTRA")  # by default a power cut can undo the last commit, after its items were sent
        self.db.execute("CREATE TABLE IF NOT EXISTS signed (place INTEGER PRIMARY KEY, bundle BLOB, items INTEGER)")
        self.db.execute("CREATE TABLE IF NOT EXISTS fates (id TEXT PRIMARY KEY, state TEXT, height INTEGER)")
        self.db.execute("CREATE TABLE IF NOT EXISTS refused (items INTEGER)")

    def bundles(self) -> list[Bundle]:
        return [Bundle.from_bytes(*row) for row in self.db.execute("SELECT bundle, items FROM signed ORDER BY place")]

    def ended(self, state: str) -> dict[str, int]:
        """The IDs of the items with a final fate, and their heights."""
        return dict(self.db.execute("SELECT id, height FROM fates WHERE state = ?", [state]))

    def sign(self, prover: CommandProver, payments: dict[Payment, int], per_bundle: int) -> None:
        """Leaves each payment with one item that is included, or may be. It signs nothing unless the books are of these very payments."""
        (sample,) = prover.prove(Payment()).bodies
        with self.db:
            self.db.execute("BEGIN IMMEDIATE")
            saved, never = [body for bundle in self.bundles() for body in bundle.bodies], self.ended("never")
            if any((body.network, body.sender) != (sample.network, sample.sender) for body in saved):
                sys.exit(f"{self.path} is of another network or sender. Nothing was sent")
            if saved and (signed := list(dict.fromkeys(map(payment_of, saved)))) != list(payments):
                line = next((payments[new] for new, old in zip(payments, [*signed, None]) if new != old), max(payments.values(), default=0) + 1)
                sys.exit(f"line {line} is not what was signed in {self.path}. Put new payments, and only those, in a file with a new name. Nothing was sent")
            taken = {payment_of(body) for body in saved if body.id not in never}
            due = [payment for payment in payments if payment not in taken]
            if saved and due:
                last_size = {payment_of(body): len(bundle.bodies) for bundle in self.bundles() for body in bundle.bodies}
                smaller = max(max(last_size[payment] for payment in due) // SHRINK, math.ceil(len(due) / FEW_BUNDLES))
                per_bundle = min(per_bundle, SMALL_BUNDLE, smaller, *(max(1, items // SHRINK) for (items,) in self.db.execute("SELECT items FROM refused")))
                due = due[: per_bundle * MOST_BUNDLES]
            for bundle in prover.prove_all(due, per_bundle=per_bundle):
                self.db.execute("INSERT INTO signed (bundle, items) VALUES (?, ?)", (bytes(bundle), len(bundle.bodies)))

    def settle(self, wallet: Wallet) -> None:
        """Sends the bundles that have not ended, and saves every final fate."""
        ended = self.ended("included") | self.ended("never")
        bundles, fates = [bundle for bundle in self.bundles() if not all(i in ended for i in bundle.ids)], []
        cause = None
        try:
            fates = wallet.send_in_order(bundles)
        except (Stopped, OutOfOrder) as error:
            print(error, file=sys.stderr)
            fates, cause = error.fates, error.__cause__
        except (Undecided, NotAccepted, ValueError) as error:
            print(error, file=sys.stderr)
            cause = error.__cause__
            with suppress(TidewaterError):  # the lines are then listed as unknown
                fates = wallet.fates([body for bundle in bundles for body in bundle.bodies])
        with self.db:
            self.db.executemany("INSERT OR IGNORE INTO fates VALUES (?, ?, ?)", [(f.id, f.state, f.height) for f in fates if f.final])
            if isinstance(cause, Problem) and any(p.code in ("oversized", "over_quota", "checker_failing") for p in (cause, *cause.others)):
                self.db.execute("INSERT INTO refused VALUES (?)", [max(len(bundle.bodies) for bundle in bundles)])


def spans(lines: list[int]) -> str:
    """Gives "1-3, 7" for 1, 2, 3 and 7."""
    runs = [[line for _, line in run] for _, run in groupby(enumerate(sorted(lines)), lambda pair: pair[1] - pair[0])]
    return ", ".join(f"{run[0]}-{run[-1]}" if run[1:] else f"{run[0]}" for run in runs)


def send(relays: str, path: str) -> None:
    payments, books = read(path), Books(f"{path}.signed")
    if falling := [payments[later] for first, later in pairwise(payments) if later.nonce <= first.nonce]:
        print(f"the nonce doesn't rise at line {falling[0]}, and within a batch the order is that of the nonces", file=sys.stderr)
    per_bundle = min(1000, json.loads(Path("genesis.json").read_bytes()).get("segment_items", 1000))
    (wallet := Wallet(relays.split(","))).check_clock()
    books.sign(CommandProver("genesis.json", "sender.key"), payments, per_bundle)
    began, earlier = time.monotonic(), len(books.ended("included"))
    books.settle(wallet)

    included, never = books.ended("included"), books.ended("never")
    items = {payments[payment_of(body)]: body.id for bundle in books.bundles() for body in bundle.bodies if body.id not in never}
    heights = {line: included[items[line]] for line in sorted(items) if items[line] in included}
    failures = []
    if unpaid := [line for line in payments.values() if line not in items]:
        failures.append(f"not paid: lines {spans(unpaid)}. Run this again to pay them")
    if unknown := [line for line in items if line not in heights]:
        failures.append(f"unknown, and perhaps paid: lines {spans(unknown)}. Run this again to find out; if they are pruned, with a builder that keeps more among RELAYS")
    if failures:
        sys.exit("\n".join([f"{len(heights)} of {len(payments)} lines are paid", *failures]))
    if not (batches := list(heights.values())):
        print(f"{path} has no payments")
        return
    note = f"; earlier runs had paid {earlier} of them" if earlier else ""
    print(f"{len(batches)} items are final, in batches {min(batches)} to {max(batches)}, after {time.monotonic() - began:.1f} s{note}")
    if batches != sorted(batches):
        sys.exit("every line is paid, but not in the file's order")


if __name__ == "__main__":
    if len(sys.argv) != 3:
        sys.exit(__doc__)
    try:
        send(*sys.argv[1:])
    except (TidewaterError, OSError, ValueError) as failure:
        sys.exit(str(failure))
