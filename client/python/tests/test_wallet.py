import json
import struct
import time

import httpx
import pytest
from tidewater import (
    Body,
    Bundle,
    Node,
    NotAccepted,
    Question,
    Stopped,
    TidewaterError,
    Undecided,
    Wallet,
)

NETWORKS = {4: "a88c2943b378acbb", 10: "3ae38d594e8532d1"}  # of the geneses that `says` serves


def bundle_of(*nonces, seats=4):
    expiry = int(1000 * time.time()) + 20_000
    return Bundle(tuple(Body(struct.pack(">B8sQ32xQ50x", 1, bytes.fromhex(NETWORKS[seats]), expiry, nonce)) for nonce in nonces), b"proof")


def problem(status, code):
    return status, {"type": f"urn:tidewater:problem:{code}", "code": code, "retry_after_ms": 1000}


def accepts(request):
    stories = [{"id": i, "state": "accepted"} for i in Bundle.from_bytes(request.body, int(request.query.get("items", 1))).ids]
    return 200, {"items": stories} if "items" in request.query else stories[0]


def story(**fields):
    return lambda request: (200, {"id": request.path[-64:], "state": "covered", **fields})


def fate(state, **fields):
    def tell(request):
        ids = [q.get("id") or Body.fromhex(q["body"]).id for q in json.loads(request.body)["items"]]
        return 200, {"items": [{"id": i, "state": state, "final": state in ("included", "never"), **fields} for i in ids]}

    return tell


def knows(verdict, fates):
    """A relay with one answer for submissions, and one for fates."""
    return lambda request: fates(request) if request.path == "/v1/fates" else verdict


FOREIGN = knows(problem(422, "wrong_network"), lambda request: problem(400, "bad_request") if b"body" in request.body else fate("never")(request))


def uploads(*relays):
    return [request for relay in relays for request in relay.requests if request.path in ("/v1/items", "/v1/bundles")]


REFUSED, INVALID = problem(429, "over_rating"), problem(422, "bad_proof")
INCONCLUSIVE = [
    None,
    *(problem(503, code) for code in ("timeout", "disk_failing", "unconfirmed", "removed")),
    problem(500, "internal"),
    problem(422, "of_the_future"),
    (504, {"code": "gateway_timeout", "message": "upstream timed out"}),
    (400, {"code": "bad_request", "status": 400}),
    (502, "<h1>Bad gateway</h1>"),
    (502, ["urn:tidewater:problem:bad_request"]),
    (200, {"ok": True}),
    (200, {"id": "5f" * 32, "state": "accepted"}),
    (200, []),
    lambda request: (202, accepts(request)[1]),  # it is only logged
]


@pytest.mark.parametrize("answer", INCONCLUSIVE)
@pytest.mark.parametrize("then", [[], [REFUSED], [INVALID]])
def test_one_inconclusive_answer_leaves_the_item_undecided(says, answer, then):
    with Wallet(says(answer, *then).url) as wallet, pytest.raises(Undecided, match="may yet be included"):
        wallet.submit(bundle_of(1))


@pytest.mark.parametrize(("answer", "most"), [(INVALID, 1), (REFUSED, 17), (problem(404, "wrong_role"), 17)])
def test_conclusive_answers_and_unreachable_relays_mean_not_accepted(says, down, answer, most):
    relay = says(answer)
    for relays in relay.url, down, [down, relay.url]:
        with Wallet(relays) as wallet, pytest.raises(NotAccepted):
            wallet.submit(bundle_of(1))
        assert relays != relay.url or len(relay.requests) <= most


def test_it_fails_over_with_the_same_bytes_and_stays(says, down):
    silent, busy, bundle = says(None), says(REFUSED, accepts), bundle_of(1, 2)
    with Wallet([down, silent.url, busy.url]) as wallet:
        for _ in range(2):
            assert [story.id for story in wallet.submit(bundle)] == bundle.ids
    assert (len(silent.requests), len(busy.requests)) == (2, 3)
    assert {request.body for request in uploads(silent, busy)} == {bytes(bundle)}


def test_after_unconfirmed_it_asks_by_id(says):
    relay = says(problem(503, "unconfirmed"), story(), None, story(replicated=True))
    with Wallet(relay.url) as wallet:
        assert [story.replicated for story in wallet.submit(bundle_of(1, 2))] == [True, True]
    assert len(uploads(relay)) == 1


def test_a_refusal_for_its_fee_says_what_would_do(says, down):
    status, said = problem(429, "fee_too_low")
    relay = says((200, {"market": True, "min_fee": "7", "suggested_fee": str(2**64 - 1)}), (status, said | {"min_fee": "8"}))
    with Wallet([down, relay.url]) as wallet:
        assert wallet.fees().suggested_fee == 2**64 - 1
        with pytest.raises(NotAccepted) as raised:
            wallet.submit(bundle_of(1), timeout=0)
    assert raised.value.reason.min_fee == 8


def test_no_error_shows_a_password(down):
    with Wallet(f"http://me:secret@{down}") as wallet, pytest.raises(NotAccepted) as raised:
        wallet.submit(bundle_of(1))
    assert down in str(raised.value) and "secret" not in str(raised.value)


@pytest.mark.parametrize("password", ["4711/x", "4711?x", "4711#x", "x4711/x", "x@4711/x", "4711://x"])
@pytest.mark.parametrize("scheme", ["", "https://"])
def test_nor_a_password_that_is_not_escaped(scheme: str, password: str) -> None:
    with pytest.raises(httpx.InvalidURL, match="@relay.invalid") as raised:
        Wallet(f"{scheme}me:{password}@relay.invalid")
    assert "4711" not in str(raised.value)


@pytest.mark.parametrize("password", ["4711\\x", "x4711\\x"])
def test_a_backslash_is_part_of_the_password(password: str) -> None:
    echo = httpx.MockTransport(lambda request: httpx.Response(200, content=iter([f"{request.url.password} {request.url.host}".encode()])))
    node = Node(f"me:{password}@relay.invalid", http=httpx.Client(transport=echo))
    assert node.name == "relay.invalid"
    assert node.call("GET", "/").decode() == f"{password} relay.invalid"


def test_waiting_outlasts_a_restart_and_sends_again_what_nobody_has(says):
    relay = says(None, problem(503, "not_ready"), None, problem(503, "not_ready"), fate("unseen"), accepts, fate("pending"), fate("included"))
    bundle = bundle_of(1, 2, 3)
    with Wallet(relay.url) as wallet:
        assert [fate.state for fate in wallet.wait(bundle)] == ["included"] * 3
    assert [request.body for request in uploads(relay)] == [bytes(bundle)]


@pytest.mark.parametrize("answer", [None, fate("pruned"), fate("pending"), problem(404, "not_found"), (200, {"items": [{"id": "5f", "state": "never", "final": True}]})])
def test_waiting_ends_undecided_without_a_final_fate(says, answer):
    with Wallet(says(answer).url) as wallet, pytest.raises(Undecided):
        wallet.wait(bundle_of(1), timeout=5)


def test_fates_are_asked_a_thousand_at_a_time(says):
    relay, questions = says(fate("never")), [Question(f"0x{n:064X}", 7) for n in range(2500)]
    with Wallet(relay.url) as wallet:
        assert [int(fate.id, 16) for fate in wallet.fates(questions)] == list(range(2500))
    assert [len(json.loads(request.body)["items"]) for request in relay.requests] == [1000, 1000, 500]


def test_each_bundle_names_the_one_before_it_at_every_relay(says):
    bundles = [bundle_of(1, 2), bundle_of(3, 4), bundle_of(5)]
    dying, other = says(accepts, None), says(problem(429, "out_of_order"), accepts, accepts, fate("included"))
    with Wallet([dying.url, other.url]) as wallet:
        assert [fate.id for fate in wallet.send_in_order(bundles)] == [i for bundle in bundles for i in bundle.ids]
    sent = {(request.body, request.query.get("after")) for request in uploads(dying, other)}
    assert sent == set(zip(map(bytes, bundles), [None, bundles[0].ids[1], bundles[1].ids[1]]))


def test_nothing_is_sent_after_a_bundle_that_failed_and_every_item_gets_its_fate(says):
    declined, bundles = problem(422, "declined"), [bundle_of(1), bundle_of(2), bundle_of(3)]
    relay = says(accepts, declined, fate("included"), declined, fate("never"), *[fate("unseen")] * 20, fate("never"))
    with Wallet(relay.url) as wallet, pytest.raises(Stopped, match="2 of 3 .*declined") as raised:
        wallet.send_in_order(bundles)
    assert [fate.state for fate in raised.value.fates] == ["included", "never", "never"]
    assert bytes(bundles[2]) not in [request.body for request in uploads(relay)]


def test_bundles_that_an_earlier_call_got_included_succeed_after_their_expiry(says):
    old = problem(422, "expires_too_soon")
    with Wallet(says(old, old, fate("included"), old, old, fate("included")).url) as wallet:
        assert [fate.state for fate in wallet.send_in_order([bundle_of(1), bundle_of(2)])] == ["included"] * 2


def test_behind_a_balancer_it_finds_the_earlier_items_relay_with_no_pause_and_one_more_upload(says):
    balancer, began = says(problem(429, "out_of_order"), accepts, early=[429] * 3), time.monotonic()
    with Wallet(balancer.url) as wallet:
        assert wallet.submit(bundle_of(2), after="01" * 32)
    assert (len(uploads(balancer)), balancer.early, time.monotonic()) == (2, [], began)


@pytest.mark.parametrize(("early", "most"), [([429] * 100, 1), ([], 2)], ids=["one relay", "a proxy that takes every body"])
def test_seeking_the_earlier_items_relay_ends(says, early, most):
    relay = says(problem(429, "out_of_order"), early=early)
    with Wallet(relay.url) as wallet, pytest.raises(NotAccepted, match="out_of_order"):
        wallet.submit(bundle_of(2), after="01" * 32, timeout=0)
    assert len(uploads(relay)) == most


def test_a_refusal_for_the_fee_tells_what_to_offer(says):
    status, said = problem(429, "fee_too_low")
    with Wallet(says((status, said | {"min_fee": "7", "suggested_fee": str(2**63)})).url) as wallet, pytest.raises(NotAccepted) as raised:
        wallet.submit(bundle_of(1), timeout=0)
    assert (raised.value.reason.min_fee, raised.value.reason.suggested_fee) == (7, 2**63)


def test_each_question_about_an_item_has_its_bytes(says):
    relay, (first, second) = says(fate("never")), bundle_of(1, 2).bodies
    with Wallet(relay.url) as wallet:
        wallet.fates([first, second])
    assert json.loads(relay.requests[0].body)["items"] == [{"body": first.hex()}, {"body": second.hex()}]


def test_another_networks_never_is_not_believed(says, down):
    with Wallet([says(FOREIGN).url, down]) as wallet, pytest.raises(Undecided):
        wallet.wait(bundle_of(1, 2), timeout=5)
    with Wallet(says(FOREIGN).url) as wallet, pytest.raises(Undecided):
        wallet.send_in_order([bundle_of(1)])
    with Wallet([says(FOREIGN).url, says(None, None, fate("included")).url]) as wallet:
        assert [fate.state for fate in wallet.wait(bundle_of(1, 2))] == ["included"] * 2


@pytest.mark.parametrize(("whole", "answers", "state"), [
    (True, [fate("pruned"), None, fate("never")], "never"),
    (True, [fate("pruned"), FOREIGN], "pruned"),
    (True, [fate("unknown"), fate("included")], "included"),
    (True, [fate("unknown"), fate("pruned")], "pruned"),
    (False, [FOREIGN, fate("included")], "included"),
    (False, [fate("pruned"), FOREIGN], "pruned"),
    (False, [fate("never"), None], "unseen"),
])  # fmt: skip
def test_one_nodes_ignorance_leads_to_the_next(says, whole, answers, state):
    (body,) = bundle_of(1).bodies
    with Wallet([says(answer).url for answer in answers]) as wallet:
        assert wallet.fates([body if whole else Question(body.id, body.expiry_ms)])[0].state == state


@pytest.mark.parametrize("rejection", [problem(413, "oversized"), problem(422, "wrong_network"), problem(422, "declined")])
def test_one_relays_rejection_leads_to_the_next(says, rejection):
    first = says(rejection)
    with Wallet([first.url, says(REFUSED, REFUSED, accepts).url]) as wallet:
        assert wallet.submit(bundle_of(1))
    assert len(first.requests) == 1


def test_a_rerun_calls_no_paid_item_not_accepted(says):
    with Wallet(says(knows(problem(413, "oversized"), fate("included"))).url) as wallet:
        assert [fate.state for fate in wallet.send_in_order([bundle_of(1, 2)])] == ["included"] * 2
    with Wallet(says(knows(problem(413, "oversized"), fate("unseen"))).url) as wallet, pytest.raises(NotAccepted):
        wallet.send_in_order([bundle_of(1, 2)])


def test_a_quota_does_not_show_that_no_other_relay_has_the_bundle(says):
    states = iter(["unseen"] * 3)
    relay = says(knows(problem(413, "oversized"), lambda request: fate(next(states, "included"))(request)))
    with httpx.Client(event_hooks={"response": [lambda answer: answer.headers.update({"RateLimit-Policy": '"items";q=1;w=10'})]}) as http:
        assert [fate.state for fate in Wallet(Node(relay.url, http=http)).send_in_order([bundle_of(1, 2)])] == ["included"] * 2


def test_an_item_that_is_listed_twice_is_not_sent(says):
    relay = says(accepts, accepts, fate("included"))
    with Wallet(relay.url) as wallet, pytest.raises(ValueError, match="items 2 and 3 "):
        wallet.send_in_order([bundle_of(1, 2), bundle_of(2)])
    assert not relay.requests


def test_an_order_that_was_not_kept_is_told(says):
    relay = says(accepts, accepts, fate("included", height=5), fate("included", height=4))
    with Wallet(relay.url) as wallet, pytest.raises(TidewaterError, match="every item is included, but not in order"):
        wallet.send_in_order([bundle_of(1), bundle_of(2)])


def test_the_defaults_serve_a_line_as_slow_as_a_relay_does():
    def line(request):
        time.sleep(min(10, allowed := request.extensions["timeout"]["read"]))
        if allowed < 10:
            raise httpx.ReadTimeout("the upload is still in the buffers")
        return httpx.Response(200, json={"id": Bundle.from_bytes(request.content).ids[0], "state": "accepted"})

    with httpx.Client(transport=httpx.MockTransport(line)) as http:
        assert Wallet(Node("relay", http=http)).submit(bundle_of(1))


@pytest.mark.parametrize("replicated", [False, True])
def test_waiting_moves_on_only_an_item_that_is_not_replicated(says, replicated):
    bundle = bundle_of(1)

    def holds(request):
        if request.path == "/v1/fates":
            return fate("pending" if bundle.life_left > 0 else "included" if replicated else "never")(request)
        return story(state="accepted", replicated=replicated)(request)

    first, second = says(accepts, holds), says(accepts, fate("included"))
    with Wallet([first.url, second.url], ack="logged") as wallet:
        wallet.submit(bundle)
        assert [fate.state for fate in wallet.wait(bundle)] == ["included"]
    assert [request.body for request in uploads(second)] == ([] if replicated else [bytes(bundle)])


@pytest.mark.parametrize(("lead", "said"), [(3600, "3600 s ahead of"), (-3600, "3600 s behind")])
def test_a_clock_that_is_far_off_either_way_is_refused(says, lead, said):
    statuses = [(200, {"role": "relay", "ready": True, "time_ms": int(1000 * (time.time() - by))}) for by in (lead / 100, lead)]
    with Wallet(says(*statuses).url) as wallet:
        wallet.check_clock()
        with pytest.raises(ValueError, match=said):
            wallet.check_clock()


def test_waiting_takes_no_one_relays_word_of_ten(says):
    def relays(*states):
        return [says(knows(problem(422, "expires_too_soon"), fate(state)), seats=10).url for state in states]

    with pytest.raises(Undecided, match="too few nodes"):
        Wallet(relays("never")).wait(bundle_of(1, seats=10))
    with pytest.raises(Undecided):
        Wallet(says(fate("never"), seats=4).url).wait(bundle_of(1, seats=10), timeout=30)  # it serves a genesis that allows no liar
    for wallet, state in [
        (Wallet(relays("never", "included", "included")), "included"),
        (Wallet(relays("never", "never")), "never"),
        (Wallet(relays("never"), trusted=relays("never")), "never"),
    ]:
        assert wallet.wait(bundle_of(1, seats=10))[0].state == state


def test_a_liar_that_names_two_seats_at_one_place_counts_once(says):
    seats = iter(range(100))
    liar = says(lambda request: (200, fate("never")(request)[1] | {"node": f"relay {next(seats)}"}), seats=10)
    (told,) = Wallet([liar.url, liar.url.replace("127.0.0.1", "localhost")]).fates(bundle_of(1, seats=10).bodies)
    assert (told.state, told.too_few_nodes) == ("unknown", True)


def seated(seat, state):
    return lambda request: (200, fate(state)(request)[1] | {"node": seat(request) if callable(seat) else seat})


@pytest.mark.parametrize("lie", ["unseen", "expired"])
def test_a_liar_ends_no_wait_by_calling_another_state_final(says, lie):
    liar, honest = says(fate(lie, final=True), seats=10), says(fate("included", height=7), seats=10)
    assert [told.state for told in Wallet([liar.url, honest.url]).wait(bundle_of(1, seats=10))] == ["included"]


@pytest.mark.parametrize(("builders", "state"), [(1, "unknown"), (2, "never")])
def test_enough_builders_tell_never_in_place_of_relays(says, builders, state):
    nodes = [says(seated(f"builder {i}", "never")).url for i in range(builders)]
    assert [told.state for told in Wallet(nodes).fates(bundle_of(1).bodies)] == [state]


def test_a_balancer_that_first_leads_to_another_addresses_relay_is_dialled_again(says):
    balancer = says(seated(lambda _: f"relay {1 + sum(request.closes for request in balancer.requests[:-1])}", "never"), seats=10)
    wallet = Wallet([says(seated("relay 1", "never"), seats=10).url, balancer.url])
    assert [told.state for told in wallet.fates(bundle_of(1, seats=10).bodies)] == ["never"]
