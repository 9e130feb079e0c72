"""Customers of one proxy, whose part these clients play: all connect from one address, and are named in headers."""

import re

from record import now
from rig.api import Api
from rig.clients import Prover
from spec.codec import Reader
from spec.commitments import Item

from .play import play, together
from .roster import expect_included

RATING, SECONDS = 50, 32
QUOTA, WINDOW_MS = 20, 10_000


async def behind_a_proxy(n):
    n.hostile[0].flags = ["--trusted-proxy", "127.0.0.0/8", "--customer-header", "X-Customer", "--customer-quota", "metered=2"]


async def customer(n, prover, header, per_second):
    """Sends at a steady rate, whatever the answers, and returns those."""
    api = Api(n.hostile[0].api.host, n.hostile[0].api.port, header + "\r\n")

    async def send(at):
        await n.at(at)
        request = await prover.prove(payload=f"{header} {at}".encode().hex(), expiry_ms=int(now() + 60_000))
        n.record.offered.add(Item.read(Reader(request)).id.hex())
        return await api.call("/v1/items?ack=logged", request)

    return await together(*(send(2 + i / per_second) for i in range(int(SECONDS * per_second))))


def judge_overload(n, replies):
    """Promise 21 for a relay that the shared judges skip. Its clients overload the network from their first request on."""
    logged = [r.answered for r in replies if r.status == 202] + list({s.id: s.synced for s in reversed(n.record.sends) if s.taken}.values())
    settled = min(r.sent for r in replies) + 5000
    most = max(sum(start <= at < start + WINDOW_MS for at in logged) for start in logged if start >= settled)
    share = most / (n.play.rating * WINDOW_MS / 1000)
    n.note(f"at most {share:.0%} of the rating was accepted in 10 s")
    n.expect(21, share <= 1.25, f"{share:.0%} of the rating was accepted in 10 s")


def judge_quota(n, replies):
    accepted = [r for r in replies if r.status == 202]
    over = [r for r in replies if r.json().get("code") == "over_quota"]
    windows = 1 + (replies[-1].answered - replies[0].sent) // WINDOW_MS
    n.expect(74, bool(over) and QUOTA < len(accepted) <= QUOTA * windows, f"{len(accepted)} items were accepted in {windows} windows, and {len(over)} were over the quota")
    for r in replies:
        told = re.fullmatch(r'"items";r=(\d+);t=(\d+)', r.headers.get("ratelimit", ""))
        n.expect(74, bool(told) and r.headers.get("ratelimit-policy") == f'"items";q={QUOTA};w=10', f"an answer of {r.status} has the headers {r.headers}")
        left, renewed = (int(told[1]), r.answered + 1000 * int(told[2])) if told else (0, now())
        for refusal in (later for later in over if later.sent > r.answered):
            since, room = (renewed - 1000 - (r.answered - r.sent), QUOTA) if refusal.sent > renewed else (r.sent, left)
            others = sum(o is not r and o not in over and o.answered > since and o.sent < refusal.answered for o in replies)
            n.expect(74, others >= room, f"it was told of room for {room} items, and refused after {others}")


@play(prepare=behind_a_proxy, hostile=[5], rating=RATING, loads=[(2, 20, 0.5)], asking=0.3, lifetime=(15, 30), cores=2)
async def customers_of_one_proxy(n):
    """One customer sends four times the rating, one a little, and one over its quota, while a builder and another relay restart."""
    async def fail():
        await n.at(16)
        await n.bounce([n.relays[1], n.builders[0]], 2)

    prover = await Prover.start(n.binary, n.folder / "genesis.json")
    spam, modest, metered, _ = await together(
        customer(n, prover, "X-Forwarded-For: 198.51.100.7, 192.0.2.1", 4 * RATING),  # it claims to be the modest one
        customer(n, prover, "X-Forwarded-For: 198.51.100.7", 4.3), customer(n, prover, "X-Customer: metered", 4.7), fail())
    await prover.close()
    taken = [sum(r.status == 202 for r in replies) for replies in (spam, modest, metered)]
    assert taken[0] < len(spam) / 2, "so nothing would be tried"
    n.note(f"{taken} were accepted of {[len(spam), len(modest), len(metered)]}")
    n.expect(73, taken[1] >= 0.9 * len(modest), f"{taken[1]} of the modest customer's {len(modest)} items were accepted")
    judge_quota(n, metered)
    judge_overload(n, spam + modest + metered)
    await expect_included(n, [r.json()["id"] for r in spam + modest + metered if r.status == 202])
