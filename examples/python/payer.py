"""What the paying recipes share: their nodes, and their exit status."""

import argparse
import sys
from collections.abc import Iterator
from contextlib import contextmanager

from tidewater import NameTaken, NotPaid, TidewaterError, Undecided, Wallet

KEY, GENESIS = "sender.key", "genesis.json"
UNDECIDED = 3  # the exit status if a payment may be made, as for `tidewater submit`


def parser_of(usage: str | None) -> argparse.ArgumentParser:
    """Each list of nodes has commas between them, or repeats its flag."""
    parser = argparse.ArgumentParser(usage=usage)
    parser.add_argument("relays", type=_listed)
    parser.add_argument("--builder", action="extend", type=_listed, default=[], help="builders to ask how an item has ended")
    parser.add_argument("--trust", action="extend", type=_listed, default=[], help="nodes whose word alone is believed")
    return parser


def _listed(text: str) -> list[str]:
    return [url.strip() for url in text.split(",")]


def wallet_of(args: argparse.Namespace) -> Wallet:
    return Wallet(args.relays, builders=args.builder, trusted=args.trust)


@contextmanager
def exit_status() -> Iterator[None]:
    """An earlier run may have paid, so every failure is undecided, unless the wallet has shown otherwise."""
    try:
        yield
    except Exception as failure:  # noqa: BLE001 - Python's own status for it would be 1
        said = str(failure) if isinstance(failure, TidewaterError | OSError | ValueError) else repr(failure)
        print(said, *getattr(failure, "__notes__", ()), sep="\n", file=sys.stderr)
        sys.exit(1 if isinstance(failure, NotPaid | NameTaken) and not isinstance(failure, Undecided) else UNDECIDED)
