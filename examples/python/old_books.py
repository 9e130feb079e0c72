"""Reads the SQLite books that earlier releases of the recipes kept, for `Record.adopt`. A new program needs none of this."""

import os
import sqlite3
from contextlib import closing
from pathlib import Path

from tidewater import Body, Bundle, Issue


def invoice_in(path: str, invoice: int) -> list[Issue]:
    """The last item that pay_once.py signed for an invoice, if any."""
    rows = _select(path, "signed", "SELECT bundle FROM signed WHERE invoice = ? OR CAST(invoice AS NUMERIC) = CAST(? AS NUMERIC) ORDER BY attempt", str(invoice), str(invoice))
    # Go by the items themselves: as numbers, neighbours above 2**63 are equal.
    return _with_fates(path, [body for (saved,) in rows for body in Bundle.from_bytes(saved).bodies if body.nonce == invoice][-1:])


def lines_in(path: str) -> list[Issue]:
    """The last item that send_bulk.py signed for each line of a file."""
    rows = _select(path, "signed", "SELECT bundle, items FROM signed ORDER BY place")
    last = {(body.nonce, body.target, body.amount): body for row in rows for body in Bundle.from_bytes(*row).bodies}
    return _with_fates(path, list(last.values()))


def _with_fates(path: str, bodies: list[Body]) -> list[Issue]:
    fates = {item: ending for item, *ending in _select(path, "fates", "SELECT id, state, height FROM fates")} if bodies else {}
    return [Issue(line, body, *fates.get(body.id, ())) for line, body in enumerate(bodies, 1)]


def _select(path: str, table: str, query: str, *values: str) -> list[sqlite3.Row]:
    if not os.path.lexists(path):
        return []
    try:
        with closing(sqlite3.connect(f"{Path(path).absolute().as_uri()}?mode=rw", uri=True, timeout=300)) as db:  # it may have a commit to undo
            if not db.execute("SELECT 1 FROM sqlite_master WHERE name = ?", [table]).fetchone():
                return []
            return db.execute(query, values).fetchall()
    except sqlite3.Error as error:
        raise ValueError(f"{path} may show an earlier payment, and can't be read: {error}. Nothing was sent") from error
