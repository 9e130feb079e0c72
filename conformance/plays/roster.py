"""Who is a member, and what the commands tell a wallet that checks for itself."""

import contextlib
import json
import re
import shutil
import signal
from datetime import UTC, datetime

from acks import SUCCESS
from record import NEVER, now
from rig.api import Api
from rig.nodes import API_PORT, PEER_PORT, TAP_PORT
from rig.roster import until_able_to_hand_on
from spec.codec import Reader

from .play import play, sleep, together


def api(node):
    return "--api", f"{node.host}:{API_PORT}"


async def ask(n, *command, node=None):
    code, said, complaint = await n.command(*command, *api(node or n.builders[0]))
    if code:
        raise RuntimeError(f"{command}: {complaint}")
    return said


async def hand_over(n, request):
    """Gives every builder's seat to its next key, by the guide. Only the next builders can show that to be final."""
    asked = now()
    code, _, complaint = await n.command("roster", "submit", request, "--timeout", "60s", *api(n.builders[0]))
    n.expect(46, not code or "start the next builders" in complaint, f"submit says {complaint}")
    await n.stop(n.builders)
    for builder in n.builders:
        builder.take_next_key(api(n.relays[0])[1])
    n.start(n.builders)
    await n.ready(n.builders)
    n.record.handovers.append((asked, now()))
    await ask(n, "roster", "submit", request, "--timeout", "60s", node=n.relays[0])
    n.expect(46, now() - asked < 30_000, f"the operator waited {now() - asked:.0f} ms")


async def draft(n, change, *signers):
    """Returns the file of a request. Each signer is a key's file, and any flags."""
    request = n.folder / "request.json"
    request.write_text(await ask(n, "roster", *change))
    for signer in signers:
        await ask(n, "roster", "sign", request, "--key", *signer)
    return request


def keys(nodes):
    return [[node.key] for node in nodes]


async def members(n):
    """The genesis file's members as they are amended, without the head that moves on."""
    return json.loads(await ask(n, "roster", "history")).get("amendments")


@play(relays=7, hostile=[6], lifetime=(10, 20), asking=0.5)
async def roster_changes(n):
    """Requests that lack a signer are posted to every builder. Then a relay changes its key, and one is removed, goes on running, and returns with an empty disk."""
    thief, owner = *n.hostile, n.relays[0]
    key, entry = (owner.disk.with_suffix(s) for s in (".next.key", ".next.json"))
    n.keygen(owner, key, entry, TAP_PORT)
    await n.at(3)
    before = await members(n)
    for what, change, signers in (("with no signature", ["remove", owner.name], []),
                                  ("by half of the builders", ["remove", owner.name], keys(n.builders[:2])),
                                  ("without the new key", ["replace", owner.name, entry], keys(n.builders)),
                                  ("by the new key alone", ["replace", owner.name, entry], [[key]])):
        await post(n, what, (await draft(n, change, *signers)).read_text())
    await post(n, "with the signatures of another", (await draft(n, ["remove", thief.name], *keys(n.builders))).read_text(), owner.number)
    await sleep(8)
    n.expect(46, await members(n) == before, "the roster after those requests")

    await hand_on(n, owner)
    await ask(n, "roster", "submit", await draft(n, ["rekey", owner.name, entry], [owner.key, "--dir", owner.disk], [key]), "--timeout", "60s")
    owner.key, owner.flags = key, ["--listen", f"{owner.host}:{PEER_PORT}", "--join", api(n.builders[0])[1]]
    n.start([owner])
    n.expect(46, await members(n) != before, "the roster after a request that was signed")

    await ask(n, "roster", "submit", await draft(n, ["remove", thief.name], *keys(n.builders[:3])), "--timeout", "60s")
    out = now() + 3000
    await sleep(6)
    await n.bounce([thief], 0.5, n.wipe)
    await sleep(10)
    linked = {s.node for s in n.record.statuses if s.sent > out and thief.number in s.said["links"]}
    n.expect(52, not linked, f"nodes that link to a removed key: {sorted(linked)}")


async def hand_on(n, relay):
    """Drains a relay and stops it, as docs/operations.md says. It is not ready meanwhile."""
    await until_able_to_hand_on([relay])
    fault = n.begin("drain", [relay])
    (relay.disk / "HAND-ON").touch()
    relay.process.send_signal(signal.SIGUSR1)
    while "handed on" not in (await relay.api.call("/v1/status")).json().get("not_ready", ""):
        await sleep(0.1)
    await n.stop([relay])
    fault.end = now()


async def post(n, what, text, seat=None):
    """Gives a request to each builder, without the command that would check it first."""
    if seat is not None:
        changed = json.loads(text)
        changed["changes"][0]["node"] = seat
        text = json.dumps(changed)
    for builder in n.builders:
        reply = await builder.api.call("/v1/roster", text.encode())
        n.expect(46, reply.json().get("code") == "bad_change", f"a request {what}: {reply.status} {reply.body[:200]}")


@play(relays=5, rate=15, lifetime=(20, 30), asking=0.5, cores=1)
async def a_relay_leaves(n):
    """The busiest relay leaves by the guide, and every other node is killed as soon as it has stopped. Then the builders try to remove all the rest."""
    relay = n.relays[0]
    await n.at(8)
    await hand_on(n, relay)
    await n.bounce(n.nodes[1:], 1)
    await n.ready(n.nodes[1:])
    await ask(n, "roster", "submit", await draft(n, ["leave", relay.name], [relay.key, "--dir", relay.disk]), "--timeout", "60s")
    try:
        await ask(n, "roster", "submit", await draft(n, ["remove", *(other.name for other in n.relays[1:])], *keys(n.builders)), "--timeout", "20s")
        n.expect(46, False, "the last relays were removed")
    except RuntimeError as refusal:
        n.note(str(refusal).strip()[-150:])
    await sleep(8)


@play(relays=3, builders=1, rate=10, lifetime=(20, 30), asking=0.5, cores=1, genesis=["--no-exit-queue"])
async def the_only_builder_is_replaced(n):
    """Its seat goes to a new key, by the guide, and later every node restarts."""
    builder = n.builders[0]
    n.keygen(builder, builder.next_key, builder.next_entry, TAP_PORT)
    await n.at(10)
    await hand_over(n, await draft(n, ["replace", builder.name, builder.next_entry], [builder.next_key], [builder.key]))
    await sleep(15)
    await n.bounce(n.nodes, 1)
    await sleep(15)


async def offer(n, to, seconds, ack="replicated"):
    """Sends items to a process that no other client uses, and returns the IDs of those that it accepts."""
    accepted, until = [], now() + 1000 * seconds
    while now() < until:
        if (reply := await to.call(f"/v1/items?ack={ack}", await n.make_item(60))).status == SUCCESS[ack]:
            accepted.append(reply.json()["id"])
        await sleep(0.25)
    return accepted


async def expect_included(n, items, within_s=15):
    await sleep(within_s)
    lacking = [item for item in items if (await n.builders[0].api.call(f"/v1/items/{item}")).json().get("state") != "included"]
    n.expect(11, not lacking, f"{len(lacking)} of {len(items)} accepted items are in no batch {within_s} s later")


@play(hostile=[5], rate=10, lifetime=(10, 20), asking=0.3, cores=1)
async def removed_while_cut_off(n, peers=1):
    """Two relays are cut off together. The builders remove one, whose clients go on sending until the cut has healed."""
    removed = n.hostile[0]
    await n.at(4)
    n.cut([removed, *n.relays[-peers:]])
    await ask(n, "roster", "submit", await draft(n, ["remove", removed.name], *keys(n.builders)), "--timeout", "60s")
    accepted = await offer(n, removed.api, 4, "logged")
    n.heal()
    await expect_included(n, accepted + await offer(n, removed.api, 4, "logged"))


@play(relays=9, hostile=[8], rate=10, lifetime=(10, 20), asking=0.3)
async def removed_with_two_peers(n):
    """The same with three relays."""
    await removed_while_cut_off(n, peers=2)


async def removed_and_stopped(n, others):
    """A relay is cut off with some others, just as it has said `replicated`. The builders remove all the relays among them, and it is killed before the cut heals."""
    side = [n.hostile[0], *others]
    await n.at(4)
    accepted = await offer(n, side[0].api, 4)
    assert accepted, "so nothing would be tried"
    n.cut(side)
    in_the_cut = await offer(n, side[0].api, 4)
    for relay in (node for node in side if node in n.hostile):
        await ask(n, "roster", "submit", await draft(n, ["remove", relay.name], *keys(n.builders)), "--timeout", "60s")
    await sleep(6)
    in_the_cut += await offer(n, side[0].api, 4)
    n.expect(9, not in_the_cut, f"it called {len(in_the_cut)} items replicated beside too few builders")
    await n.kill(side[:1])
    n.heal()
    await expect_included(n, accepted, 20)


@play(relays=12, hostile=[9, 10, 11], rate=10, lifetime=(10, 20), asking=0.3)
async def removed_with_its_peers(n):
    """Three relays are cut off together and removed. The one that clients send to is killed before it has heard."""
    await removed_and_stopped(n, n.hostile[1:])


@play(relays=7, builders=7, hostile=[6], rate=10, lifetime=(10, 20), asking=0.3)
async def removed_beside_two_builders(n):
    """The same with one relay, and two builders of seven."""
    await removed_and_stopped(n, n.builders[-2:])


@play(hostile=[5], rate=10, lifetime=(10, 20), asking=0.3, cores=1)
async def twin_relays(n):
    """An operator starts a second process with a relay's key, and clients send to both."""
    relay = n.hostile[0]
    await n.at(4)
    twin = n.start_beside(relay, relay.key, n.folder / "twin")
    first, second = await together(offer(n, relay.api, 20), offer(n, twin, 20))
    n.note(f"the first accepted {len(first)} items, and the second {len(second)}")
    await expect_included(n, first + second)


async def verify(n, file, *flags, question=("--signed-only",)):
    """Runs `tidewater verify` as a wallet that is up to date would. It asks the lesser question, which a false file must fail too."""
    (n.folder / "roster.json").write_text(await ask(n, "roster", "history"))
    checkpoint = (await ask(n, "checkpoint")).strip()
    code, said, complaint = await n.command("verify", "--roster", "roster.json", "--checkpoint", checkpoint, *question, *flags, "-", data=file)
    return code, f"exits with {code}: {(said + complaint).strip()[-100:]}"


async def fetch(builder, path):
    give_up = now() + 30_000
    while (reply := await builder.api.call(path)).status != 200:
        if now() > give_up:
            raise TimeoutError(path)
        await sleep(0.05)
    return reply.body


def with_height(bare, height):
    reader = Reader(bare)
    reader.raw(12), reader.uint()
    return bare[:12] + bytes([height]) + bare[reader.at:]


@play(cores=1, asking=0.3, lifetime=(5, 10))
async def false_files(n):
    """Whoever serves a file changes it, or serves another kind. A wallet goes by the exit code of `verify`."""
    builder = n.builders[0]
    await n.at(3)
    await n.next("decided")
    item = (await n.relays[0].api.call("/v1/items", await n.make_item(20))).json()["id"]
    coverage = await fetch(builder, f"/v1/items/{item}/proof")
    final, bare = await fetch(builder, "/v1/batches/4"), await fetch(builder, "/v1/batches/4?commit=false")
    code, said = await verify(n, final)
    n.expect(37, code == 0, f"verify of a final batch {said}")
    attested = await Api(builder.api.host, builder.api.port, "Prefer: attestation\r\n").call("/v1/batches/4")
    code, said = await verify(n, attested.body, question=())
    n.expect(37, code == 0 and "Final" in said, f"verify of an attested batch {said}")
    for what, file, flags in (("a batch with no commit", bare, []),
                              ("a batch with no commit, and height 0", with_height(bare, 0), ["--list"]),
                              ("a batch with another height", final[:-len(bare)] + with_height(bare, 5), []),
                              ("coverage in place of evidence", coverage, ["--item", item]),
                              ("a batch that lacks the item", final, ["--item", "00" * 32])):
        code, said = await verify(n, file, *flags)
        n.expect(37, code != 0, f"verify of {what} {said}")


@play(cores=1, asking=0.3, lifetime=(10, 20))
async def checkpoint_from_an_empty_disk(n):
    """A relay comes back with an empty disk behind a cut, and is asked for a checkpoint."""
    relay = n.relays[5]
    await n.at(12)
    await n.wipe([relay])
    n.cut([relay])
    n.start([relay])
    await sleep(3)
    code, said, _ = await n.command("checkpoint", *api(relay))
    n.expect(26, code != 0, f"a node that knows nothing of the chain gives the checkpoint {said[:40]}")
    n.heal()
    await sleep(8)


async def another_history(n):
    """The founders run the same genesis for a few blocks, and keep those to themselves."""
    n.launch()
    n.start(n.nodes)
    n.rivals = [await fetch(n.builders[0], f"/v1/batches/{height}") for height in (1, 3, 6)]
    await n.kill(n.nodes)
    for builder in n.builders:
        shutil.copytree(builder.disk, builder.disk.with_suffix(".rival"))
    await n.wipe(n.nodes)
    n.record.lives.clear()
    for node in n.nodes:
        node.disk_state, node.good_until = "kept", NEVER


async def replace_most(n):
    for builder in n.builders[1:]:
        await n.replace(builder)
        await n.ready([builder])
        give_up = now() + 60_000
        while (await builder.api.call("/v1/status")).json().get("chain", {}).get("not_voting") and now() < give_up:
            await sleep(0.5)
    await sleep(5)


@play(prepare=another_history, interval="1s", round_trip=(2, 20), rate=5, cores=1, asking=0.3, lifetime=(10, 20), settle=False, genesis=["--no-exit-queue"])
async def former_builders(n):
    """Three builders of four are replaced, one at a time. They then show a wallet another history, which they signed while they were members."""
    await replace_most(n)
    for file in n.rivals:
        code, said = await verify(n, file)
        n.expect(53, code != 0, f"verify of former builders' history {said}")


@play(prepare=another_history, interval="1s", round_trip=(2, 20), rate=5, cores=1.3, asking=0.3, lifetime=(10, 20), settle=False, genesis=["--no-exit-queue"])
async def former_builders_return(n):
    """The same three start again, with their old keys and that history. A relay with an empty disk and a true checkpoint asks them first."""
    await replace_most(n)
    former = [n.start_beside(b, b.disk.with_suffix(".key"), b.disk.with_suffix(".rival")) for b in n.builders[1:]]
    await sleep(5)
    for to in former:
        assert (await to.call("/v1/roster")).status == 200, "a former builder is not running, so nothing would be tried"
    relay = n.relays[5]
    relay.flags = ["--checkpoint", (await ask(n, "checkpoint")).strip(), *(flag for to in [*former, n.builders[0].api] for flag in ("--join", f"{to.host}:{to.port}"))]
    await n.bounce([relay], 0.5, n.wipe)
    await sleep(15)
    for node in n.nodes:
        history = json.loads(await ask(n, "roster", "history", node=node)).get("amendments") or []
        n.expect(53, len(history) == 3, f"{node.name} has {len(history)} of the 3 amendments")


FEW = dict(relays=3, rate=6, asking=0.2, habits="plain", lifetime=(20, 30), cores=0.8)


def newest_lock(builders):
    """No client can see a vote, so this looks in their folders. It only times a fault."""
    heights = [0]
    for builder in builders:
        for path in builder.disk.glob("chain/signed/*"):
            with contextlib.suppress(OSError):
                heights += map(int, re.findall(rb'"Lock":\{"Height":(\d+)', path.read_bytes()))
    return max(heights)


@play(**FEW | dict(relays=5, hostile=[4]))
async def removal_decided_late(n):
    """The builders are killed as they vote on a relay's removal, and decide it 15 s later. Its clients go on sending meanwhile."""
    removed = n.hostile[0]
    await n.at(4)
    request = await draft(n, ["remove", removed.name], *keys(n.builders))
    height = await n.next("decided")
    await together(*(builder.api.call("/v1/roster", request.read_bytes()) for builder in n.builders))
    give_up = now() + 10_000
    while newest_lock(n.builders) <= height:
        assert now() < give_up, "no lock was seen, so nothing would be tried"
        await sleep(0.003)
    await n.kill(n.builders)
    accepted = await offer(n, removed.api, 15)
    n.note(f"it accepted {len(accepted)} items while the builders were down")
    n.start(n.builders)
    await n.ready(n.builders)
    await ask(n, "roster", "submit", request, "--timeout", "60s")
    await expect_included(n, accepted)


@play(**FEW)
async def a_quorum_is_removed(n):
    """The builders ask to remove three of the four at once, who could decide that alone, and take the last batches with them."""
    await n.at(4)
    try:
        await ask(n, "roster", "submit", await draft(n, ["remove", *(builder.name for builder in n.builders[1:])], *keys(n.builders)), "--timeout", "20s")
        n.expect(46, False, "a quorum of the builders was removed at once")
    except RuntimeError as refusal:
        n.note(str(refusal).strip()[-150:])
    await sleep(6)
    n.expect(46, not await members(n), "the roster after that request")


@play(**FEW | dict(builders=2, hostile=[4], cores=0.6), genesis=["--no-exit-queue"])
async def a_former_builder_runs_on(n):
    """One builder of two leaves, and nobody stops it. It is asked for batches that have since become final, before and after a restart."""
    former = n.hostile[0]
    await n.at(6)
    await ask(n, "roster", "submit", await draft(n, ["leave", former.name], [former.key]), "--timeout", "60s")
    for _ in range(2):
        await sleep(5)
        height = await n.next("batch")
        await sleep(3)
        batch, latest, listed = [await former.api.call(f"/v1/batches{path}") for path in (f"/{height}", "/latest/items?limit=1", f"?from={height}")]
        n.expect(34, batch.status != 404, "404 for a final batch")
        n.expect(34, latest.status != 200 or latest.json()["batch"]["height"] >= height, "an old `latest`")
        n.expect(34, listed.status != 200 or bool(listed.json()["batches"]), "an empty list")
        n.note(f"it says {batch.status}, {latest.status} and {listed.status}")
        await n.bounce([former], 0.2, n.stop)


@play(**FEW | dict(builders=1, cores=0.6), genesis=["--no-exit-queue"])
async def a_new_key_loses_its_disk(n):
    """The only builder changes its key, by the guide, and loses its disk 20 s later."""
    builder = n.builders[0]
    n.keygen(builder, builder.next_key, builder.next_entry, TAP_PORT)
    await n.at(14)
    await hand_over(n, await draft(n, ["rekey", builder.name, builder.next_entry], [builder.next_key], [builder.key]))
    await sleep(20)
    await n.bounce([builder], 1, n.wipe)
    await sleep(30)


@play(**FEW, genesis=["--no-exit-queue"])
async def every_builder_is_replaced(n):
    """One request gives every builder's seat to a new key."""
    await n.at(6)
    drafts = []
    for builder in n.builders:
        n.keygen(builder, builder.next_key, builder.next_entry, TAP_PORT)
        drafts.append(json.loads(await ask(n, "roster", "replace", builder.name, builder.next_entry)))
    request = n.folder / "request.json"
    request.write_text(json.dumps(drafts[0] | {"changes": [change for each in drafts for change in each["changes"]]}))
    for builder in n.builders:
        for key in (builder.key, builder.next_key):
            await ask(n, "roster", "sign", request, "--key", key)
    await hand_over(n, request)
    await sleep(20)


@play(**FEW | dict(relays=6, vacant=[3, 4, 5], hostile=[3, 4, 5], builders=1, cores=0.6))  # the rig waits for those three in vain, and then begins
async def restart_beside_vacant_seats(n):
    """Half of the relays' seats are vacant. Every node is killed, and the relays are back 12 s before the builder."""
    await n.at(6)
    await n.kill(n.nodes)
    n.start(n.relays)
    await n.ready(n.relays, 10)
    for relay in n.relays:
        n.expect(15, relay.life.ready < NEVER, f"{relay.name} is not ready in 10 s")
    await n.at(18)
    n.start(n.builders)
    await sleep(10)


@play(rating=100, habits="plain", asking=0.1, cores=2, lifetime=(15, 25), loads=[(62, 280, 0), (80, 160, 0)])
async def rating_is_raised(n):
    """In an overload the builders raise the rating from 100 to 180. Nodes die as it is voted on and as it begins, and a relay forgets it."""
    begins = n.record.start + 35_000
    stated = datetime.fromtimestamp(begins / 1000, UTC).isoformat()
    n.record.raises.append((begins, 180))
    await n.at(8)
    await post(n, "to raise the rating, by half of the builders", (await draft(n, ["raise", 180], *keys(n.builders[:2]))).read_text())
    request = await draft(n, ["raise", 180, "--from", stated], *keys(n.builders[:3]))
    network = (await n.relays[0].api.call("/v1/status")).json()["network"]
    await together(ask(n, "roster", "submit", request, "--timeout", "20s"), n.bounce([n.relays[1], n.builders[3]], 2))
    await post(n, "to raise the rating, again", request.read_text())
    await n.bounce([n.relays[2]], 0.5, n.wipe)
    await n.at(34.5)
    await n.bounce([n.relays[0], n.builders[1]], 1)
    await n.at(80)
    for node in n.nodes:
        status = (await node.api.call("/v1/status")).json()
        n.expect(80, (status["rated_items_per_s"], status["network"]) == (180, network), f"{node.name} is rated for {status['rated_items_per_s']} in {status['network']}")
    for height in (2, status["height"] - 3):
        code, said = await verify(n, await fetch(n.builders[0], f"/v1/batches/{height}"))
        n.expect(80, code == 0, f"verify of batch {height} {said}")
