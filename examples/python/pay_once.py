"""pay_once.py RELAYS INVOICE RECIPIENT AMOUNT [--builder URL]... [--trust URL]...

Pays a numbered invoice exactly once, however often it is run or killed, and through any halt.
It uses genesis.json and sender.key in this folder, and keeps its records in sender.key.payments, as `tidewater submit --until-included` does.
"""

import argparse
import sys

from old_books import invoice_in
from tidewater import CommandProver, Payment, Record, TidewaterError, Wallet

if __name__ == "__main__":
    parser = argparse.ArgumentParser(usage=__doc__)
    for name, kind in ("relays", str), ("invoice", int), ("recipient", str), ("amount", int):
        parser.add_argument(name, type=kind)
    parser.add_argument("--builder", action="append", default=[], help="a builder to ask how an item has ended")
    parser.add_argument("--trust", action="append", default=[], help="a node whose word alone is believed")
    args = parser.parse_args()
    try:
        payment = Payment(nonce=args.invoice, target=args.recipient, amount=args.amount, fee=3)
        record = Record("sender.key.payments", str(args.invoice))
        record.adopt(invoice_in("payments.db", args.invoice))
        wallet = Wallet(args.relays.split(","), builders=args.builder, trusted=args.trust)
        fate = wallet.pay(record, payment, prover=CommandProver("genesis.json", "sender.key"), genesis="genesis.json")
    except (TidewaterError, OSError, ValueError) as failure:
        sys.exit(str(failure))
    print(f"paid by item {fate.id} in batch {fate.height}")
