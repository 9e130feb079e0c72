import pytest
from test_wallet import accepts, bundle_of, problem, story, uploads
from tidewater import Undecided, Wallet


def halt(waits_for: str) -> dict[str, object]:
    return {"for_ms": 12_000, "waits_for": waits_for, "detail": "so it says"}


def test_it_stays_while_the_chain_stands_everywhere_and_says_so(says, caplog):
    first, second = says(problem(503, "unconfirmed"), story(halt=halt("builders"))), says(accepts)
    with Wallet([first.url, second.url]) as wallet, pytest.raises(Undecided, match="stood for 12 s") as raised:
        wallet.submit(bundle_of(1), timeout=2)
    assert raised.value.__cause__.halt.everywhere and "waits for builders" in caplog.text
    assert (len(uploads(first)), len(uploads(second))) == (1, 0)


@pytest.mark.parametrize("then", [[story(halt=halt("contact"))], [story(halt=halt("builders")), None], [story(halt=halt("builders")), story()]])
def test_it_leaves_a_relay_that_is_cut_off_or_dead_or_alone_in_being_late(says, then):
    first, second = says(problem(503, "unconfirmed"), *then), says(accepts)
    with Wallet([first.url, second.url]) as wallet:
        wallet.submit(bundle_of(1), timeout=2)
    assert len(uploads(second)) == 1


@pytest.mark.parametrize("nonces", [(1,), (1, 2)])
def test_a_success_tells_of_a_halt(says, nonces):
    relay = says(lambda request: (200, accepts(request)[1] | {"halt": halt("votes")}))
    with Wallet(relay.url) as wallet:
        assert {story.halt.seconds for story in wallet.submit(bundle_of(*nonces))} == {12}
