"""send_bulk.py RELAYS FILE [--builder URL]... [--trust URL]...

Pays the lines of a file, each NONCE,RECIPIENT,AMOUNT, exactly once and in their order. It uses genesis.json and sender.key in this folder.
It keeps its record in FILE.payments, so a second run pays nobody twice, and pays the lines that are left.
"""

import argparse
import csv
import sys
import time
from itertools import groupby, pairwise
from pathlib import Path

from old_books import lines_in
from tidewater import (
    CommandProver,
    NameTaken,
    NotPaid,
    Payment,
    Record,
    TidewaterError,
    Undecided,
    Wallet,
)

FEE = 3
HEADER = ["nonce", "recipient", "amount"]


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


def spans(lines: list[int]) -> str:
    """Gives "1-3, 7" for 1, 2, 3 and 7."""
    runs = [[line for _, line in run] for _, run in groupby(enumerate(sorted(lines)), lambda pair: pair[1] - pair[0])]
    return ", ".join(f"{run[0]}-{run[-1]}" if run[1:] else f"{run[0]}" for run in runs)


def send(wallet: Wallet, path: str) -> None:
    payments, record = read(path), Record(f"{path}.payments", "lines")
    lines = list(payments.values())
    if falling := [payments[later] for first, later in pairwise(payments) if (later.nonce or 0) <= (first.nonce or 0)]:
        print(f"the nonce doesn't rise at line {falling[0]}, and within a batch the order is that of the nonces", file=sys.stderr)
    record.adopt(lines_in(f"{path}.signed"))
    began, earlier = time.monotonic(), sum(issue.state == "included" for issue in record.lines)
    try:
        fates = wallet.pay_all(record, list(payments), prover=CommandProver("genesis.json", "sender.key"), genesis="genesis.json")
    except NameTaken as error:
        line = [*lines, max(lines, default=0) + 1][error.line - 1]
        sys.exit(f"line {line} is not what was signed in {record.path}: {error.reason}. Put new payments, and only those, in a file with a new name")
    except (NotPaid, Undecided) as error:
        words = {"included": "paid", "never": "not paid", "issued": "unknown, and perhaps paid"}
        listed = {word: [line for line, issue in zip(lines, record.lines) if issue.state == state] for state, word in words.items()}
        sys.exit("\n".join([str(error), *(f"{word}: lines {spans(some)}." for word, some in listed.items() if some)]))
    if not (batches := [fate.height or 0 for fate in fates]):
        print(f"{path} has no payments")
        return
    note = f"; earlier runs had paid {earlier} of them" if earlier else ""
    print(f"{len(batches)} items are final, in batches {min(batches)} to {max(batches)}, after {time.monotonic() - began:.1f} s{note}")
    if batches != sorted(batches):
        sys.exit("every line is paid, but not in the file's order")


if __name__ == "__main__":
    parser = argparse.ArgumentParser(usage=__doc__)
    parser.add_argument("relays")
    parser.add_argument("file")
    parser.add_argument("--builder", action="append", default=[], help="a builder to ask how an item has ended")
    parser.add_argument("--trust", action="append", default=[], help="a node whose word alone is believed")
    args = parser.parse_args()
    try:
        send(Wallet(args.relays.split(","), builders=args.builder, trusted=args.trust), args.file)
    except (TidewaterError, OSError, ValueError) as failure:
        sys.exit(str(failure))
