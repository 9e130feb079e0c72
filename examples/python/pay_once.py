"""pay_once.py RELAYS INVOICE RECIPIENT AMOUNT [--builder URL]... [--trust URL]...

Pays a numbered invoice exactly once, however often it is run or killed, and through any halt.
It uses genesis.json and sender.key in this folder, and keeps its records in sender.key.payments, as `tidewater submit --until-included` does.
"""

from old_books import invoice_in
from payer import GENESIS, KEY, exit_status, parser_of, wallet_of
from tidewater import CommandProver, Payment, Record

if __name__ == "__main__":
    parser = parser_of(__doc__)
    for name, kind in ("invoice", str), ("recipient", str), ("amount", int):
        parser.add_argument(name, type=kind)
    args = parser.parse_args()
    if not (args.invoice.isascii() and args.invoice.isdigit()):  # int() takes +17 too, which the command would keep under another name
        parser.error(f"the invoice must be digits alone, and is {args.invoice!a}")
    with exit_status():
        payment = Payment(nonce=int(args.invoice), target=args.recipient, amount=args.amount, fee=3)
        record = Record.beside(KEY, args.invoice)
        record.adopt(invoice_in("payments.db", int(args.invoice)))
        fate = wallet_of(args).pay(record, payment, prover=CommandProver(GENESIS, KEY), genesis=GENESIS)
        print(f"paid by item {fate.id} in batch {fate.height}")
