"""Trouble in two steps, which independent faults hardly ever line up. The seed draws whom each step strikes, when, and for how long."""

import asyncio
import json
import random
import signal
from typing import Any

from record import NEVER, now
from rig import askers

from .play import play, sleep, together
from .roster import api, draft, expect_included, keys, members, offer
from .sidecars import start_prover

DRAWN: dict[str, Any] = {"rate": 10, "lifetime": (45, 60), "asking": 0.2, "proofs": 3, "cores": 1}
READS = "openat,read,pread64,getdents64"


async def begin(n: Any) -> random.Random:
    askers.start(n)
    draw = random.Random(f"{n.play.name} {n.play.seed}")
    await n.at(draw.uniform(4, 8))
    return draw


@play(**DRAWN | {"rate": 30})
async def drawn_death_after_a_cut(n: Any) -> None:
    """The busiest relays are cut off with some builders, die about when the cut heals, and stay dead until their items' lives are over."""
    draw = await begin(n)
    relays, lasts = n.relays[:draw.randint(1, 2)], draw.uniform(5, 25)

    async def die() -> None:
        await sleep(lasts + draw.uniform(-2, 1))
        await n.bounce(relays, n.play.lifetime[1])

    await together(n.part(relays + draw.sample(n.builders, draw.choice([1, 2, 2])), lasts), die())
    await sleep(5)


@play(**DRAWN)
async def drawn_slow_line(n: Any) -> None:
    """Twice, all that some nodes send is seconds late, and then arrives at once."""
    draw = await begin(n)
    for _ in range(2):
        await n.slow_down(draw.sample(n.builders, draw.randint(1, 2)) + draw.sample(n.relays, draw.randint(0, 2)), draw.choice([1000, 3500, 8000]), draw.uniform(8, 20))
        await sleep(draw.uniform(10, 15))
    await sleep(10)


async def fail_reads(n: Any, node: Any, paths: list[Any], seconds: float) -> None:
    """The node is paused until strace has it. Its files stay as they are."""
    trace = n.folder / "trace"
    node.process.send_signal(signal.SIGSTOP)
    tracer = await asyncio.create_subprocess_exec("strace", "-f", "-qq", "-o", trace, "-p", str(node.process.pid), *(f"--trace-path={path}" for path in paths),
                                                  f"--trace={READS}", f"--inject={READS}:error=EIO", stderr=asyncio.subprocess.DEVNULL)
    await n.nap([node], 0.3)
    assert tracer.returncode is None, "strace could not attach, so nothing would be tried"
    await sleep(seconds)
    if tracer.returncode is None:
        tracer.terminate()
    await tracer.wait()
    n.note(f"{trace.read_text().count('INJECTED')} reads failed at {node.name}")


@play(**DRAWN)
async def drawn_read_errors(n: Any) -> None:
    """A node is killed, and at or just after its start can't read some of its files. Soon it is killed again, and then it can."""
    draw = await begin(n)
    for node in (n.relays[0], draw.choice(n.builders), n.relays[0], draw.choice(n.nodes)):
        cut = n.cut([node])  # so that a relay has items that no other node has
        await sleep(draw.uniform(0, 2))
        await n.kill([node])
        n.heal(cut)
        share, fault = draw.choice([0.1, 0.3, 0.6]), n.begin("disk", [node], sure=NEVER)
        files = [path for path in sorted(node.disk.rglob("*")) if path.is_file() and path.name not in ("SEAT", "FORMAT", "LOCK")]
        n.start([node])
        await sleep(draw.choice([0, 0.1, 1]))
        await fail_reads(n, node, draw.sample(files, max(1, int(share * len(files)))), draw.uniform(1, 4))
        await sleep(draw.uniform(0, 2))
        code = node.process.poll()
        await n.kill([node])
        node.life.crashed = b"panic:" in node.log.read_bytes()  # it may refuse to start
        n.note(f"{node.name} had {'gone on' if code is None else f'ended with {code}'}")
        n.start([node])
        fault.end = now()
        await sleep(draw.uniform(5, 8))


async def with_provers(n: Any) -> None:
    for node in n.builders + n.relays[:1]:
        start_prover(n, node)
    await sleep(1)


@play(**DRAWN, prepare=with_provers)
async def drawn_dead_prover(n: Any) -> None:
    """One builder is dead, and then another's prover dies, and perhaps a relay's. The provers come back long before the builder."""
    draw = await begin(n)
    dead, owner = draw.sample(n.builders, 2)
    await n.kill([dead])
    await sleep(draw.uniform(0, 4))
    owners = [owner, *n.relays[:draw.randint(0, 1)]]
    fault = n.begin("prover", owners)
    for node in owners:
        node.prover.kill()
    await sleep(draw.uniform(8, 30))
    for node in owners:
        start_prover(n, node)
    await sleep(1)
    fault.end = now()
    await sleep(25)
    n.start([dead])
    await sleep(10)


@play(**DRAWN, hostile=[5])
async def drawn_copy_beside(n: Any) -> None:
    """A copy of a relay's folder runs beside it for a while. Both take items."""
    draw, relay = await begin(n), n.hostile[0]
    accepted = await offer(n, relay.api, 2, "logged")
    await n.snapshot([relay])
    accepted += await offer(n, relay.api, draw.uniform(0, 6))
    copy, lasts = n.start_beside(relay, relay.key, relay.backup, finds_itself=draw.random() < 0.5), draw.uniform(8, 30)
    process = n.helpers[-1]
    for more in await together(offer(n, relay.api, lasts, "logged"), offer(n, relay.api, lasts), offer(n, copy, lasts)):
        accepted += more
    process.kill()
    await expect_included(n, accepted + await offer(n, relay.api, 4, "logged"), 20)


@play(**DRAWN, relays=7, hostile=[6])
async def drawn_unwitnessed_change(n: Any) -> None:
    """A relay is removed while too many others are down to witness that. Then some builders go back to disks from before."""
    draw, relay = await begin(n), n.hostile[0]
    away, forgetful = draw.sample(n.relays, draw.randint(4, 5)), draw.sample(n.builders, draw.randint(1, 3))
    before, request = await members(n), await draft(n, ["remove", relay.name], *keys(n.builders))
    await n.snapshot(forgetful)
    await n.kill(away)
    (unsure, *_), accepted = await together(n.command("roster", "submit", request, "--timeout", "8s", *api(n.builders[0])), offer(n, relay.api, draw.uniform(8, 14)))
    await n.bounce(forgetful, draw.uniform(0, 2), n.rollback)
    await sleep(draw.uniform(0, 8))
    n.start(away)
    await expect_included(n, accepted, 30)
    n.expect(46, unsure or await members(n) != before, "`roster submit` succeeded, and the change was undone")


async def keeping_little(n: Any) -> None:
    for builder in n.hostile:
        builder.flags = ["--keep-batches", str(random.Random(f"{builder.name} {n.play.seed}").choice([1, 10, 100]))]


@play(**DRAWN | {"lifetime": (10, 20), "asking": 0.05}, relays=4, hostile=[6, 7], loads=[(800, 1e-9, 0), (NEVER, 5, 0)], prepare=keeping_little, patience_s=1200)
async def drawn_unequal_keeping(n: Any) -> None:
    """Two builders of four prune all that they may, which takes 14 minutes. Then nodes restart, and all are asked for the fates of items of every age."""
    draw, stories = random.Random(n.play.seed), []
    for at in (1, 5, *range(20, 840, 40)):
        await n.at(at)
        stories.append((await draw.choice(n.relays).api.call("/v1/items?wait=included", await n.make_item(20))).json())
    await n.at(840)
    assert (await n.hostile[0].api.call(f"/v1/batches/{stories[0]['height']}")).status != 200, "nothing was pruned, so nothing would be tried"
    for node in draw.sample(n.relays + n.builders, 3):
        await n.bounce([node], 1, draw.choice([n.kill, n.wipe]))
        await sleep(15)
        for asked in n.nodes:
            reply = await asked.api.call("/v1/fates", json.dumps({"items": [{key: story[key] for key in ("id", "expiry_ms")} for story in stories]}).encode())
            n.expect(66, reply.status == 200, f"{asked.name} says {reply.status} {reply.body[:200]}")
            for story, fate in zip(stories, reply.json().get("items", [])):
                old = fate["state"] == "pruned" and now() > story["expiry_ms"] + 600_000
                n.expect(65, old or fate.get("height") == story["height"], f"{asked.name} says {fate} of an item of batch {story['height']}")
