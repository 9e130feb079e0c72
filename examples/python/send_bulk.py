"""send_bulk.py RELAYS FILE [--builder URL]... [--trust URL]...

Pays the lines of a file, each NONCE,RECIPIENT,AMOUNT, exactly once and in their order. It uses genesis.json and sender.key in this folder.
It keeps a record under the file's name in sender.key.payments, so a second run pays nobody twice, and pays the lines that are left.
"""

import csv
import hashlib
import os
import sys
import time
import unicodedata
from contextlib import suppress
from itertools import groupby, pairwise
from pathlib import Path

from old_books import lines_in
from payer import GENESIS, KEY, exit_status, parser_of, wallet_of
from tidewater import (
    CommandProver,
    NameTaken,
    NotPaid,
    Payment,
    Record,
    Undecided,
    Wallet,
)

FEE = 3
OUT_OF_ORDER = 4  # an exit status, since 1 would say that a line is not paid
HEADER = ["nonce", "recipient", "amount"]


def read(path: str) -> dict[Payment, int]:
    """Returns the file's payments in order, each with its line. A bad line refuses the whole file."""
    try:
        lines = Path(path).read_text(encoding="utf-8-sig").split("\n")
    except UnicodeError:
        raise ValueError(f"{path} is not UTF-8 text; save it as CSV in UTF-8. This run has sent nothing") from None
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
                raise ValueError(f"it repeats line {payments[payment]}, and each payment needs its own nonce")
    except (ValueError, csv.Error) as error:
        raise ValueError(f"{path}, line {rows.line_num}: {error}. A line is NONCE,RECIPIENT,AMOUNT. This run has sent nothing") from None
    return payments


def spans(lines: list[int]) -> str:
    """Gives "1-3, 7" for 1, 2, 3 and 7."""
    runs = [[line for _, line in run] for _, run in groupby(enumerate(sorted(lines)), lambda pair: pair[1] - pair[0])]
    return ", ".join(f"{run[0]}-{run[-1]}" if run[1:] else f"{run[0]}" for run in runs)


def record_of(path: str) -> Record:
    """It is among the sender's, so that the file may be moved, or named by a link. Earlier releases kept it beside the file."""
    if (earlier := Record.beside(path, "lines")).lines:
        return earlier
    given, own = _record_named(Path(path).name), _record_named(Path(path).resolve().name)
    if given.path == own.path and not own.path.is_symlink():
        return own
    given.path.parent.mkdir(exist_ok=True)
    with suppress(FileExistsError):  # a link's name keeps its first record, wherever the link is pointed later
        given.path.symlink_to(os.path.relpath(own.path.resolve(), given.path.parent.resolve()))
    first = given.path.resolve()
    return own if own.lines else Record(first.parent, first.name)


def _record_named(name: str) -> Record:
    name = unicodedata.normalize("NFC", name.casefold())  # some file systems ignore these differences
    return Record.beside(KEY, f"file-{hashlib.sha256(name.encode()).hexdigest()}")


def send(wallet: Wallet, path: str) -> None:
    if Path(path).exists() and not Path(path).resolve().is_file():
        raise ValueError(f"{path} is not a regular file, so it has no lasting name for its record. This run has sent nothing")
    payments, record = read(path), record_of(path)
    lines = list(payments.values())
    if falling := [payments[later] for first, later in pairwise(payments) if (later.nonce or 0) <= (first.nonce or 0)]:
        print(f"the nonce doesn't rise at line {falling[0]}, and within a batch the order is that of the nonces", file=sys.stderr)
    record.adopt(lines_in(f"{path}.signed"))
    began, earlier = time.monotonic(), sum(issue.state == "included" for issue in record.lines)
    try:
        fates = wallet.pay_all(record, list(payments), prover=CommandProver(GENESIS, KEY), genesis=GENESIS)
    except NameTaken as error:
        line = [*lines, max(lines, default=0) + 1][error.line - 1]
        error.add_note(f"line {line} is not what was signed in {record.path}. Put new payments, and only those, in a file with a new name")
        raise
    except (NotPaid, Undecided) as error:
        for state, word in {"included": "paid", "never": "not paid", "issued": "unknown, and perhaps paid"}.items():
            if some := [line for line, issue in zip(lines, record.lines) if issue.state == state]:
                error.add_note(f"{word}: lines {spans(some)}.")
        raise
    if not (batches := [fate.height or 0 for fate in fates]):
        print(f"{path} has no payments")
        return
    note = f"; earlier runs had paid {earlier} of them" if earlier else ""
    print(f"{len(batches)} items are final, in batches {min(batches)} to {max(batches)}, after {time.monotonic() - began:.1f} s{note}")
    if batches != sorted(batches):
        print("every line is paid, but not in the file's order", file=sys.stderr)
        sys.exit(OUT_OF_ORDER)


if __name__ == "__main__":
    parser = parser_of(__doc__)
    parser.add_argument("file")
    args = parser.parse_args()
    with exit_status():
        send(wallet_of(args), args.file)
