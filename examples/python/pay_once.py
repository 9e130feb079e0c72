"""pay_once.py RELAYS INVOICE RECIPIENT AMOUNT

Pays a numbered invoice exactly once, however often it is run or killed. It uses genesis.json, sender.key and payments.db in this folder.
"""

import sqlite3
import sys

from tidewater import (
    Bundle,
    CommandProver,
    NotAccepted,
    Payment,
    TidewaterError,
    Undecided,
    Wallet,
)


class Books:
    """What was signed, and how each item ended. Builders forget a fate within the hour."""

    def __init__(self, path: str) -> None:
        self.db = sqlite3.connect(path, isolation_level=None, timeout=60)
        self.db.execute("PRAGMA synchronous = EXTRA")  # by default a power cut can undo the last commit, after its items were sent
        self.db.execute("CREATE TABLE IF NOT EXISTS signed (invoice TEXT, attempt INTEGER, bundle BLOB, PRIMARY KEY (invoice, attempt))")
        self.db.execute("CREATE TABLE IF NOT EXISTS fates (id TEXT PRIMARY KEY, state TEXT, height INTEGER)")

    def fate(self, bundle: Bundle) -> tuple[str | None, int | None]:
        return self.db.execute("SELECT state, height FROM fates WHERE id = ?", bundle.ids).fetchone() or (None, None)

    def item_for(self, invoice: str, fresh: Bundle) -> Bundle:
        """Returns the invoice's latest item. The fresh one becomes that only if there is none, or after `never`."""
        nonce = fresh.bodies[0].nonce
        with self.db:
            self.db.execute("BEGIN IMMEDIATE")  # another run may be here too
            rows = self.db.execute("SELECT attempt, bundle FROM signed WHERE invoice IN (?, ?) ORDER BY attempt", (invoice, str(nonce))).fetchall()
            # Go by the items themselves: in a table whose invoices are INTEGER, neighbours above 2**63 are one key.
            items = [bundle for _, saved in rows if (bundle := Bundle.from_bytes(saved)).bodies[0].nonce == nonce]
            if items and self.fate(items[-1])[0] != "never":
                return items[-1]
            self.db.execute("INSERT INTO signed VALUES (?, ?, ?)", (str(nonce), rows[-1][0] + 1 if rows else 0, bytes(fresh)))
            return fresh

    def settle(self, wallet: Wallet, bundle: Bundle) -> tuple[str | None, int | None]:
        """Returns a saved item's final fate. Unless that is known, it sends the item if that lives, and waits."""
        if not self.fate(bundle)[0]:
            try:
                if bundle.life_left > 0:  # or else it may be another payment's, which a relay would still take if this clock is fast
                    wallet.submit(bundle)
            except (NotAccepted, Undecided) as error:  # this copy, or that of an earlier run, may be included all the same
                print(error, file=sys.stderr)
            try:
                (fate,) = wallet.wait(bundle)
            except Undecided as error:
                sys.exit(f"{error}\nRun this again; if the item is pruned, with a builder that keeps more among RELAYS. For `tidewater fate`, it is {bundle.bodies[0].hex()}")
            self.db.execute("INSERT OR IGNORE INTO fates VALUES (?, ?, ?)", (fate.id, fate.state, fate.height))
        return self.fate(bundle)


def terms(bundle: Bundle) -> str:
    (body,) = bundle.bodies
    return f"{body.amount} from {body.sender} to {body.target} on network {body.network}"


def pay(relays: str, invoice: str, recipient: str, amount: str) -> None:
    wallet, prover, books = Wallet(relays.split(",")), CommandProver("genesis.json", "sender.key"), Books("payments.db")
    wallet.check_clock()
    while True:
        fresh = prover.prove(Payment(nonce=int(invoice), target=recipient, amount=int(amount), fee=3))
        bundle = books.item_for(invoice, fresh)  # only what is on the disk is ever sent
        # Another payment's item is not sent while it could be included. Once it is `never`, its number is free.
        if terms(bundle) != terms(fresh) and (bundle.life_left > 0 or books.settle(wallet, bundle)[0] != "never"):
            sys.exit(f"nothing was paid, since invoice {invoice} has been signed as {terms(bundle)}")
        state, height = books.settle(wallet, bundle)
        if state == "included":
            print(f"paid by item {bundle.ids[0]} in batch {height}")
            return
        if bundle is fresh:
            sys.exit("the payment has expired, and will never be included; run this again to sign another")


if __name__ == "__main__":
    if len(sys.argv) != 5:
        sys.exit(__doc__)
    try:
        pay(*sys.argv[1:])
    except (TidewaterError, ValueError) as failure:
        sys.exit(str(failure))
