"""`Wallet.pay_all` with a list that takes longer to date than an item lives."""

import time
from collections.abc import Sequence
from contextlib import suppress
from pathlib import Path

import pytest
from test_pay import SHOP, Encoder, Ledger, nodes
from tidewater import Payment, Record, Undecided, Wallet

LINES = 200
SECONDS_PER_LINE = 0.75  # each stands for 6,000 lines of a real list


class SlowEncoder(Encoder):
    def complete(self, payments: Sequence[Payment], lifetime: float) -> list[Payment]:
        dated = super().complete(payments, lifetime)
        time.sleep(len(payments) * SECONDS_PER_LINE)
        return dated


@pytest.mark.xfail(reason="bug 2198", strict=True, raises=AssertionError)
def test_a_list_that_outlasts_a_lifetime_is_paid(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.chdir(tmp_path)
    Path("payments").mkdir()
    Path("payments/begun.txt").touch()
    ledger, lines = Ledger(), [Payment(nonce=n, target=SHOP, amount=n) for n in range(1, LINES + 1)]
    with suppress(Undecided):
        Wallet(nodes("relay", ledger)).pay_all(Record("payments", "list"), lines, prover=SlowEncoder(), genesis="genesis.json", timeout=1000)
    assert sorted(body.nonce for body in ledger.paid()) == list(range(1, LINES + 1))
