"""There is one chain, it goes on, and builders tell the truth of it."""

from bisect import bisect_right
from itertools import dropwhile

from record import NEVER

from .facts import SIX, TICK, Miss, group


def one_chain(j):
    """Promises 24, 26 to 28, and 37."""
    j.seen.update({24: len(j.final), 26: len(j.heard), 37: len(j.r.verified)})
    said = set()
    for at, node, how, height, time, final in j.named:
        if (height, time) not in j.stands and (how, height, time) not in said and not (how == "`decided` event" and taken_back(j, node, height, time)):
            said.add((how, height, time))
            yield Miss(24 if final else 26, f"{how} of a batch that was replaced",
                       f"{j.name(node)} at {j.t(at)}: height {height}, sealed at {j.t(time)}; the chain's was sealed at {j.t(j.chain.get(height, NEVER))}")
    for v in j.r.verified:
        if tuple(v.head) in j.stands and v.code:
            yield Miss(37, "verify refuses what was served", f"height {v.head[0]}: {v.said.strip()[:200]}")
        if tuple(v.head) not in j.stands and v.code == 0 and "Final" in v.said:
            yield Miss(37, "verify calls a replaced batch Final, with a checkpoint of the chain that replaced it", f"height {v.head[0]}")
    for height, answers in group(j.asks["last"], lambda a: a.key).items():
        at = j.final.get((height, j.chain.get(height)))
        if at is None:
            continue
        holders = {node for when, node, how, h, time, _ in j.named if how == "file" and (h, time) == (height, j.chain[height]) and not j.forgot(node, when, NEVER)
                   and not any(l.disk != "kept" and l.start > when for l in j.lives[node])}
        j.seen.update([27] + [28] * any(j.forgot(b, at, NEVER) is not None for b in j.builders))
        if lacking := [j.name(a.node) for a in answers if a.status == 404 or a.status != 200 and a.sent > j.calm + 25_000]:
            some = len(lacking) < len(answers) or holders
            yield Miss(27 if some else 28, "some builders have lost a final batch" if some else "no builder has a final batch", f"height {height}: not served at {lacking}")


def skips(event):
    """Whether an event is a gap that may stand for batches. One for items excuses nothing about them."""
    return event.kind == "gap" and event.data["reason"] != "items"


def taken_back(j, node, height, time):
    """Whether a builder's stream, after its `decided` event of a batch, had a gap before it called that height or a later one final."""
    events = dropwhile(lambda e: e.kind != "decided" or (e.data["height"], e.data["time_ms"]) != (height, time), (e for e in j.r.events if e.node == node))
    return next((e.kind for e in events if skips(e) or e.kind == "batch" and e.data["height"] >= height), "gap") == "gap"


def builders_answers(j):
    """Promises 34 and 35, and builders' stories (25, 26)."""
    if not j.interval:
        return
    finals = sorted((at, height) for (height, time), at in j.final.items() if (height, time) in j.stands)
    times, tops = [at for at, _ in finals], []
    for _, height in finals:
        tops.append(max([height] + tops[-1:]))
    top = lambda a: tops[i - 1] if (i := bisect_right(times, a.sent - SIX)) else 0  # of what was final six ticks before it was asked
    gone = lambda height: height <= j.lost_height  # a list may leave those out, if it says so. 27 and 28 judge them

    def stale(a, kind, text):
        return Miss(34, f"{kind}, {j.state_of(a.node, a.sent)}", f"{j.where(a)}: {text}", j.starved(a.sent - SIX, a.sent))

    for a in j.ok("list"):
        j.seen.update([34, 35])
        heights = [height for height, _ in a.said]
        if heights != list(range(heights[0], heights[-1] + 1)) if heights else False:
            yield Miss(35, "a hole in the list of batches", f"{j.where(a)}: {heights}")
        if max(heights, default=0) < top(a) and not (a.said.incomplete and gone(top(a))):
            yield stale(a, "an old list or `latest`", f"the list ends at {max(heights, default=0)}; {top(a)} was final")
        if heights and heights[0] > 1 + j.lost_height * a.said.incomplete and j.r.end - j.r.start < 250_000:
            yield Miss(35, f"the list lacks its start, {j.state_of(a.node, a.sent)}", f"{j.where(a)}: from {heights[0]}")
    for a in j.asks["batch"]:
        j.seen[34] += 1
        if a.status == 404 and (wanted := top(a) if a.key == "latest" else a.key) <= top(a) and wanted:
            yield stale(a, "404 for a final batch", f"height {a.key}; {top(a)} was final")
        if a.status == 200 and a.key == "latest" and a.said[0] < top(a):
            yield stale(a, "an old list or `latest`", f"latest is {a.said[0]}; {top(a)} was final")
    for a in j.asks["evidence"]:
        item, height = a.key
        if a.status == 404 and j.included.get(item, [0])[0] == height and height <= top(a) and not gone(height):
            yield stale(a, "404 for evidence", f"{item[:12]} at height {height}")
    for a in j.asks["lookup"]:
        s, key, life = j.sent[a.key][0], j.included.get(a.key), j.life(a.node, a.answered)
        state = a.said["state"] if a.status == 200 else a.status
        j.seen.update([34, 35])
        if a.status == 200 and (a.said["id"], a.said["expiry_ms"]) != (s.id, s.expiry):
            yield Miss(32, "a builder tells of another item", f"{a.key[:12]}, {j.where(a)}: {a.said}")
        if a.status == 200 and not (state == "included") == ("height" in a.said) == a.said["final"]:
            yield Miss(26, "a builder tells of an inclusion that is not final", f"{a.key[:12]}, {j.where(a)}: {a.said}")
        if state == "included" and j.misplaced(a.key, a.said["height"]):
            yield Miss(25 if a.said["final"] else 26, "a builder's story names a batch that doesn't have the item", f"{a.key[:12]}, {j.where(a)}: {a.said['height']}")
        elif state in (404, "covered", "expired") and j.final_since(a.key) + SIX < a.sent:
            yield stale(a, f"{'404' if state == 404 else f'`{state}`'} for an included item", f"{a.key[:12]}, in batch {key[0]}, final at {j.t(j.final_since(a.key))}")
        elif state == 404 and j.alive(s, a.answered) and any(life.start < at < a.sent for at in j.covered.get((a.key, a.node), ())):
            yield Miss(35, f"404 for an item that it announced, {j.state_of(a.node, a.sent)}", f"{a.key[:12]}, {j.where(a)}; it is in batch {key and key[0]}")
    by_target = group((sends[0] for sends in j.sent.values()), lambda s: s.target)
    for a in j.asks["account"]:
        j.seen[35] += 1
        life, (pool, past, incomplete) = j.life(a.node, a.answered), a.said
        for item, (height, final) in past.items():
            if not final:
                yield Miss(26, "an account's list has an inclusion that is not final", f"{item[:12]}, {j.where(a)}: {height}")
            if j.misplaced(item, height):
                yield Miss(25 if final else 26, "an account's list names a batch that doesn't have the item", f"{item[:12]}, {j.where(a)}: {height}")
        for s in by_target[a.key]:
            key = j.included.get(s.id)
            if s.id in pool or s.id in past or incomplete and key and gone(key[0]):
                continue
            if j.final_since(s.id) + SIX < a.sent:
                yield stale(a, "an account's lists lack an included item", f"{s.id[:12]}, in batch {key[0]}")
            elif j.alive(s, a.answered) and any(life.start < at < a.sent for at in j.covered.get((s.id, a.node), ())):
                yield Miss(35, f"pool and then items miss an item that it announced, {j.state_of(a.node, a.sent)}", f"{s.id[:12]}, {j.where(a)}; it is in batch {key and key[0]}")


def streams(j):
    """Promise 36."""
    denied = [a for what in ("file", "batch", "last") for a in j.asks[what] if a.status == 404]
    for node, events in group(j.r.events, lambda e: e.node).items():
        last = {}
        for e in events:
            if skips(e):
                last = {}
            elif e.kind == "batch":
                j.seen[36] += 1
                height, life = e.data["height"], j.life(node, e.at)
                if last.get("life") is life and height != last["height"] + 1 and not last["height"] < j.lost_height >= height - 1:
                    yield Miss(36, f"heights {'jump' if height > last['height'] else 'go back'} with no gap, {j.state_of(node, e.at)}",
                               f"{j.name(node)} at {j.t(e.at)}: batch {last['height']}, and then {height}")
                last = {"life": life, "height": height}
                if any(a.node == node and a.key == height and a.status == 404 and e.at < a.sent < life.end for a in denied):
                    yield Miss(36, "a `batch` event for a file that can't be fetched", f"{j.name(node)} at {j.t(e.at)}: batch {height}")


def chain_goes_on(j):
    """Promises 40 to 42."""
    if not j.interval:
        return
    r, ticks = j.r, {at // TICK for at in j.heard.values()}
    since, most, longest = r.start, 0, 0
    for tick in range(int(r.start // TICK), int(r.end // TICK)):
        time = tick * TICK
        cuts = [f for f in j.faults(time, time, kinds={"cut"})]
        away = {b for b in j.builders if not j.up(b, time) or j.faults(time, time, b, {"disk", "prover"})
                or 2 * sum(any((b, other) in f.pairs for f in cuts) for other in j.builders) >= r.builders}
        most = max(most, len(away) * (3 * len(away) < r.builders))
        doubt = any(life.disk != "kept" and since - 30_000 < life.start < time for life in r.lives if life.node in j.builders)
        over = tick in ticks or 3 * len(away) >= r.builders or not any(j.up(relay, time) for relay in j.relays) or tick == int(r.end // TICK) - 1
        if over:
            j.seen[41 if doubt else 40] += 1
            longest = max(longest, time - since)
            if time - since > (allowed := 20 * TICK + j.interval + min(most * j.interval, 20 * TICK)):
                yield Miss(41 if doubt else 40, "the chain stands still",
                           f"for {(time - since) / 1000:.1f} s from {j.t(since)}, with {most} of {r.builders} builders away; {allowed / 1000:.0f} s are allowed", j.starved(since, time))
                for s in {s.id: s for s in j.taken.values() if since < s.expiry < time and j.expired(s) and any((s.id, b) in j.covered for b in j.builders)}.values():
                    yield Miss(41 if doubt else 40, "an item expires as the chain stands still", f"{s.id[:12]} accepted by {j.where(s)}", j.starved(since, time))
            since, most = time + TICK, 0
    j.seen[42] += 1
    j.figures.append(f"{len(j.chain)} heights; the longest wait for a block that was owed: {longest / 1000:.1f} s"
                        + f"; batches up to {j.lost_height} were given up" * bool(j.lost_height))
    if max(j.final.values(), default=0) < r.end - 25_000:
        why = {s.said["chain"].get("not_voting") or s.said.get("not_ready") for s in r.statuses[-60:] if s.node in j.builders}
        yield Miss(42, "no batch is final any more", f"since {j.t(max(j.final.values(), default=0))}, until {j.t(r.end)}: {sorted(map(str, why))[:3]}")
