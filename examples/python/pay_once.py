"""pay_once.py RELAYS INVOICE RECIPIENT AMOUNT

Pays a numbered invoice exactly once, however often it is run or killed. It uses genesis.json, sender.key and payments.db in this folder.
"""

import itertools
import sqlite3
import sys

from tidewater import Bundle, CommandProver, NotAccepted, Payment, Undecided, Wallet

relays, invoice, recipient, amount = sys.argv[1:]
wallet, prover = Wallet(relays.split(",")), CommandProver("genesis.json", "sender.key")
db = sqlite3.connect("payments.db", isolation_level=None)  # each statement is synced by itself
db.execute("CREATE TABLE IF NOT EXISTS signed (invoice INTEGER, attempt INTEGER, bundle BLOB, PRIMARY KEY (invoice, attempt))")

for attempt in itertools.count():
    # Only what is on the disk is ever sent. If this attempt was signed before, the new signature is dropped.
    fresh = prover.prove(Payment(nonce=int(invoice), target=recipient, amount=int(amount), fee=3))
    new = db.execute("INSERT OR IGNORE INTO signed VALUES (?, ?, ?)", (invoice, attempt, bytes(fresh))).rowcount
    bundle = Bundle.from_bytes(*db.execute("SELECT bundle FROM signed WHERE invoice = ? AND attempt = ?", (invoice, attempt)).fetchone())
    try:
        wallet.submit(bundle)
    except (NotAccepted, Undecided) as error:  # this copy, or that of an earlier run, may be included all the same
        print(error, file=sys.stderr)
    (fate,) = wallet.wait(bundle)
    if fate.state == "included":
        print(f"paid by item {fate.id} in batch {fate.height}")
        break
    if new:
        sys.exit("the payment has expired, and will never be included; run this again to sign another")
