"""A spammer and paying clients share one address, in a network with a fee market."""

import random

from record import now
from rig.clients import Prover
from rig.watchers import Send
from spec.codec import Reader
from spec.commitments import Item

from .gateway import judge_overload
from .play import play, together
from .roster import expect_included

RATING, START, PRICED, END = 50, 2, 8, 34


async def bidder(n, prover, name, start, per_second, choose_fee):
    """Sends at a steady rate, whatever the answers. Returns each fee with its answer."""
    async def send(i):
        await n.at(start + i / per_second)
        fee = await choose_fee(i)
        request = await prover.prove(payload=f"{name} {i}".encode().hex(), fee=fee, expiry_ms=int(now() + 60_000))
        n.record.offered.add(Item.read(Reader(request)).id.hex())
        return fee, await n.hostile[0].api.call("/v1/items?ack=logged", request)

    return await together(*(send(i) for i in range(int((END - start) * per_second))))


@play(genesis=["--fee-market"], hostile=[5], rating=RATING, loads=[(2, 20, 0.5)], asking=0.3, lifetime=(15, 30), cores=2)
async def paying_gets_in(n):
    """A spammer sends three times the rating with low fees. One client pays far more, and one what is suggested, while a builder and another relay restart."""
    async def fail():
        await n.at(16)
        await n.bounce([n.relays[1], n.builders[0]], 2)

    async def little(i):
        return i * 37 % 100

    async def much(_):
        return 10**9

    async def suggested(_):
        return int((await n.hostile[0].api.call("/v1/fees")).json()["suggested_fee"])

    prover = await Prover.start(n.binary, n.folder / "genesis.json")
    spam, rich, advised, _ = await together(bidder(n, prover, "spam", START, 3 * RATING, little), bidder(n, prover, "rich", PRICED, 4.3, much),
                                            bidder(n, prover, "advised", PRICED, 4.7, suggested), fail())
    await prover.close()
    taken = [sum(reply.status == 202 for _, reply in bids) for bids in (spam, rich, advised)]
    outpriced = [(fee, reply) for fee, reply in spam + rich + advised if reply.json().get("code") == "fee_too_low"]
    assert len(outpriced) > len(spam) / 3, "so nothing would be tried"
    n.note(f"{taken} were accepted of {[len(spam), len(rich), len(advised)]}")
    n.note("paying clients were refused at " + str([(round((r.sent - n.record.start) / 1000, 1), r.json().get("code")) for _, r in rich + advised if r.status != 202]))
    n.expect(76, taken[1] >= 0.99 * len(rich), f"{taken[1]} of the {len(rich)} items that paid most were accepted")
    n.expect(77, taken[2] >= 0.9 * len(advised), f"{taken[2]} of the {len(advised)} items with the suggested fee were accepted")
    for fee, reply in outpriced:
        said = reply.json()
        n.expect(77, reply.status == 429 and "retry-after" in reply.headers and fee < int(said["min_fee"]) <= int(said["suggested_fee"]), f"a fee of {fee} gets {said}")
    judge_overload(n, [reply for _, reply in spam + rich + advised])
    await expect_included(n, [reply.json()["id"] for _, reply in spam + rich + advised if reply.status == 202])
    after = (await n.hostile[0].api.call("/v1/fees")).json()
    n.expect(77, after == {"market": True, "min_fee": "0", "suggested_fee": "0"}, f"after the overload the estimate is {after}")


@play(genesis=["--fee-market"], relays=3, rating=2 * RATING, loads=[(1, 20, 0.5)], habits="plain", asking=0.1, lifetime=(15, 30), cores=2)
async def the_best_quarter_gets_in(n):
    """Every relay is offered twice its share of the rating, with fees that are drawn evenly, while a builder restarts."""
    async def send(i):
        await n.at(START + i / (2 * n.play.rating))
        request = await prover.prove(nonce=i, fee=fees[i], expiry_ms=int(now() + 60_000))
        item, relay = Item.read(Reader(request)), draw.choice(n.relays)
        reply = await relay.api.call("/v1/items?ack=logged", request)
        n.record.offered.update([item.id.hex()] * (reply.status != 429))
        if reply.status == 202:  # the shared judges know no fee_too_low
            n.record.sends.append(Send(item.id.hex(), item.expiry, None, "", "plain", relay.number, reply.sent, reply.answered, 202, reply.json(), "", "", 0, "logged"))
        return fees[i], reply

    async def fail():
        await n.at(16)
        await n.bounce(n.builders[1:2], 2)

    draw, prover = random.Random(n.play.seed), await Prover.start(n.binary, n.folder / "genesis.json")
    fees = [draw.randrange(10**6) for _ in range(2 * n.play.rating * (END - START))]
    _, *bids = await together(fail(), *map(send, range(len(fees))))
    await prover.close()
    ranked = sorted(((fee, reply.status == 202) for fee, reply in bids if reply.sent > bids[0][1].sent + 5000), reverse=True)
    refused, earned = market(ranked)
    n.note(f"{refused:.2%} of the best quarter was refused, and the accepted fees were {earned:.1%} of the best possible")
    n.expect(76, refused <= 0.01 and earned >= 0.9, n.record.notes[-1])
    refused, earned = market([(fee, rank % 2 == 0) for rank, (fee, _) in enumerate(ranked)])
    assert refused > 0.01 and earned < 0.9, "a relay that ignores fees would pass"
    judge_overload(n, [reply for _, reply in bids if reply.status != 202])
    await expect_included(n, [reply.json()["id"] for _, reply in bids if reply.status == 202])


def market(ranked):
    """Takes each fee, highest first, and whether it was accepted. Returns the share of the best quarter that was refused, and the share of the best possible fees that was earned."""
    best, accepted = ranked[:len(ranked) // 4], [fee for fee, taken in ranked if taken]
    return sum(not taken for _, taken in best) / len(best), sum(accepted) / sum(fee for fee, _ in ranked[:len(accepted)])
