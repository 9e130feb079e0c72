"""The open bugs of send_bulk.py, each of which is expected to fail."""

import time
from pathlib import Path

import pytest
import test_books
from test_books import SHOP, Chain, rows, run

chain = test_books.chain


@pytest.mark.xfail(reason="bug 2372", strict=True, raises=AssertionError)
def test_a_list_is_paid_once_by_its_name_and_by_a_link_that_led_to_an_empty_list(chain: Chain) -> None:
    link = Path("latest.csv")
    for day, text in (Path("monday.csv"), "nonce,recipient,amount\n"), (Path("tuesday.csv"), rows(2)):
        day.write_text(text)
        link.unlink(missing_ok=True)
        link.symlink_to(day)
        if complaint := run("send_bulk", link):
            pytest.fail(complaint)
    if chain.paid() != [(2, SHOP)]:
        pytest.fail(f"the runs through the link paid {chain.paid()}")
    time.sleep(5)  # on the fixture's clock, so that a second signing makes another item
    if complaint := run("send_bulk", "tuesday.csv"):
        pytest.fail(complaint)
    assert chain.paid() == [(2, SHOP)]
