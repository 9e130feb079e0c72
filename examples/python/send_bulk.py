"""send_bulk.py RELAYS FILE

Sends the lines of a file, each NONCE,RECIPIENT,AMOUNT, in their order. It uses genesis.json and sender.key in this folder.
It first saves what it has signed in FILE.signed, so that a second run pays nobody twice.
"""

import csv
import sqlite3
import sys
import time

from tidewater import Bundle, CommandProver, Payment, Wallet

relays, path = sys.argv[1:]
with sqlite3.connect(f"{path}.signed") as db, open(path, encoding="utf-8-sig") as lines:
    db.execute("CREATE TABLE IF NOT EXISTS signed (place INTEGER PRIMARY KEY, bundle BLOB, items INTEGER)")
    if not db.execute("SELECT 1 FROM signed").fetchone():
        payments = [Payment(nonce=int(nonce), target=to, amount=int(amount), fee=3) for nonce, to, amount in csv.reader(lines)]
        for place, bundle in enumerate(CommandProver("genesis.json", "sender.key").prove_all(payments)):
            db.execute("INSERT INTO signed VALUES (?, ?, ?)", (place, bytes(bundle), len(bundle.bodies)))

began = time.monotonic()
bundles = [Bundle.from_bytes(*row) for row in db.execute("SELECT bundle, items FROM signed ORDER BY place")]
fates = Wallet(relays.split(",")).send_in_order(bundles)
print(f"{len(fates)} items are final, in batches {fates[0].height} to {fates[-1].height}, after {time.monotonic() - began:.1f} s")
