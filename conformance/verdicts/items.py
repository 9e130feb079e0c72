"""What relays say of items, and what becomes of them."""

from collections import Counter, defaultdict, namedtuple

from checks.facts import REFUSALS
from checks.stories import FIND_OUT, REJECTIONS
from record import NEVER

from .facts import HORIZON, SIX, SLACK, TICK, Miss, group

LONG_DOUBT = 40 * TICK  # twice what the README admits for bug 19


def submissions(j):
    """Promises 7, 12, 13, 20 and 38, and what a resend is told (29, 30)."""
    for s in j.r.sends:
        code, what = s.said.get("code"), f"{s.id[:12]} ({s.flaw or s.habit}) to {j.where(s)}: {s.status} {s.said.get('code', '')}"
        left = s.expiry - s.answered - SLACK
        aged = s.status == 422 and (code == "expires_too_soon" and left < SIX or code == "expired" and left <= 0)
        ruled_out = code == "expires_too_soon" and "lost a batch" in s.said.get("detail", "")
        j.seen[7 if s.flaw else 13] += 1
        if s.flaw and s.status and code not in REFUSALS and code != "checker_failing" and not aged and (s.status, code) != REJECTIONS[s.flaw]:
            yield Miss(7, "bad input", what)
        if not s.flaw and s.status and not s.succeeded and not aged:
            if REFUSALS.get(code, 503 if code == "checker_failing" else 0) != s.status or not s.retry_after.isdigit():
                yield Miss(13, "422 after a lost batch" if ruled_out else "no refusal", what)
        for f in j.faults(s.sent, s.sent, s.node, {"disk"}):
            if f.sure < j.sent.get(s.id, [s])[0].sent and s.answered < f.end and len(j.sent.get(s.id, ())) == 1:
                j.seen["items sent while syncs failed"] += 1
                if s.taken:
                    yield Miss(7, "success with no sync", what)
        first = j.taken.get((s.node, s.id))
        if first and not s.flaw and first.answered < s.sent and not j.forgot(s.node, first.synced, s.answered):
            j.seen[12] += 1
            if s.status in (422, 429) and s.answered + SLACK < s.expiry and not j.faults(s.sent - 10_000, s.answered, s.node, {"prover"}):
                yield Miss(12, f"{code} from the relay that has it, {j.state_of(s.node, s.sent)}", what)
        if code == "expired" and not s.flaw and first and first.answered < s.sent and j.final_since(s.id) + SIX < s.sent:
            lost = j.forgot(s.node, first.synced, s.answered)
            yield Miss(30 if lost else 29, "a resend is told `expired`, and to sign again", what)
        elif code == "expired" and not s.flaw and (s.id in j.included or s.id in j.sealed):
            yield Miss(12, "a copy of an included item is told `expired`", what)
        if s.habit == "wait":
            j.seen[38] += 1
            if s.succeeded and j.running(s.node, s.sent, s.answered + 1000) and (s.answered - s.sent > 33_000 or not s.said["final"] and s.answered - s.sent < 29_000):
                yield Miss(38, "wait=included", f"{what} {s.said['state']} after {s.answered - s.sent:.0f} ms")
        elif j.running(s.node, s.sent, min(s.answered, s.sent + 2000)):
            j.seen[20] += 1
            if s.status == 0 or s.answered - s.sent - j.stalled(s.sent, s.answered) > 2000:
                yield Miss(20, "a late answer", f"{what} after {s.answered - s.sent:.0f} ms", j.starved(s.sent, s.answered))
    for a in j.asks["stream's end"]:
        if a.answered - a.sent > 1000 and j.running(a.node, a.sent, a.answered):
            yield Miss(38, "a stream outlasts its story", j.where(a))


def stories(j):
    """Promises 8, 12, 25, 26, 29 to 33, 39 and 45."""
    told = j.asks["story"] + [as_story(s) for s in j.valid if s.succeeded]
    endings = defaultdict(set)
    # A story that names a batch which was read, and lacks the item, is a miss already.
    unrefuted = {a.key for a in j.ok("story") if a.said["state"] == "included" and (a.said["height"], j.chain.get(a.said["height"])) not in j.batches}
    gone = {height for height, answers in group(j.asks["last"], lambda a: a.key).items() if height <= j.lost_height and all(a.status == 503 for a in answers)}
    for (relay, item), answers in group(sorted(told, key=lambda a: a.answered), lambda a: (a.node, a.key)).items():
        ack, final, key, since = j.taken[relay, item], None, j.included.get(item), j.final_since(item)
        for a in answers:
            if a.status not in (200, 404):
                continue
            state = a.said["state"] if a.status == 200 else "404"
            what = f"{item[:12]}, {j.where(a)}: {state}" + (f" {a.said.get('height', '')} final={a.said['final']}" if a.status == 200 else "")
            life = j.life(relay, a.answered)
            old = next((l for l in j.lives[relay] if l.disk != "kept" and ack.answered < l.start <= a.answered), None)
            j.seen.update([8, 32, 25, 26, 29] if not old else [30, 31, 32])
            if a.sent > ack.answered + 600_000 - 30_000 and state != "404":
                j.seen[39] += 1
            if state in ("404", "lost") and not old and ack.answered < a.sent:
                yield Miss(39 if a.sent > ack.expiry + 120_000 else 8, f"{state} {j.state_of(relay, a.sent)}", what)
            doubt = state == "undecided" and j.in_doubt_since(a, answers)
            over = state == "expired" or state == "undecided" and not doubt
            if doubt and doubt < (first := a.sent - FIND_OUT) and a.answered + SLACK < ack.expiry and j.could_ask(relay, first, a.sent):
                long = doubt < a.sent - LONG_DOUBT and j.could_ask(relay, a.sent - LONG_DOUBT, a.sent)
                # Bug 576, and not bug 19: no search could end the doubt, or no start explains it.
                lost = key and (key[0] in gone or key[0] <= j.lost_height and doubt >= j.life(relay, doubt).start + HORIZON)
                kind = "in doubt, of an item of a lost batch" if lost else f"undecided for over {40 if long else 12} ticks"
                yield Miss(32, kind, f"{what}, since {j.t(doubt)}", j.starved(first, a.sent))
            if state != "404" and ((a.said["id"], a.said["expiry_ms"]) != (item, ack.expiry) or over and a.answered + SLACK < ack.expiry):
                unsure = (a.said["id"], a.said["expiry_ms"], state) == (item, ack.expiry, "undecided") and j.owed_to_a_lost_batch(item)
                yield Miss(32, "in doubt, of an item of a lost batch" if unsure else "another item, or expired early", what)
            if a.status == 200 and (state == "included" or "height" in a.said) and not (state == "included" and a.said["final"]):
                yield Miss(26, "a story tells of an inclusion that is not final", what)
            if state == "included" and j.misplaced(item, a.said["height"]):
                yield Miss(25 if a.said["final"] else 26, "a story names a batch that doesn't have the item", f"{what}; the chain has it at {key and key[0]}")
            if state == "expired" and a.said["final"] and (key or item in unrefuted or item in j.sealed):
                yield Miss(25, "finally expired, and included", what)
            if j.interval and state not in ("included", "expired", "404") and a.said["final"]:
                yield Miss(25, "final, with no ending", what)
            if state in ("404", "lost") and life.disk == "damaged" and old is life:
                j.seen["denials after damage"] += 1
                if not j.reported_damage(life):
                    yield Miss(45, "a denial with no `disk_damage`", what)
            if final and final.answered < a.sent and not any(l.disk != "kept" and final.answered < l.start <= a.answered for l in j.lives[relay]):
                if state == "404" or any(a.said.get(k) != final.said.get(k) for k in ("state", "final", "height")):
                    yield Miss(25, "a final story changes", f"{what}; it was {final.said['state']} {final.said.get('height', '')}")
            if state != "included" and since + SIX < a.sent:
                if not old and state == "expired":
                    yield Miss(29, "`expired` of an item in a lost batch" if key[0] <= j.lost_height else f"`expired` {j.state_of(relay, a.sent)}", f"{what}; batch {key[0]} was final at {j.t(since)}")
                elif old and doubt and not a.said["final"] and since + SIX < old.start:
                    yield Miss(31, "not yet sure of an included item that it was sent again" + ", and that it had told as final" * bool(final),
                               f"{what}, on an {old.disk} disk; batch {key[0]} was final at {j.t(since)}")
                elif old and (state in ("expired", "lost", "404") or since + SIX < old.start):
                    yield Miss(30 if state == "expired" else 31, f"{'a pending story' if state in ('accepted', 'covered') else state} of an included item"
                               + " that it had told as final" * bool(final),
                               f"{what}, on an {old.disk} disk{', not yet ready' * (life.ready > a.sent)}; batch {key[0]} was final at {j.t(since)}")
            if a.status == 200 and a.said["final"]:
                final = a
                endings[item].add((state, a.said.get("height")))
        last, calm = answers[-1], max(ack.expiry, j.calm)
        unknowable = bool(key) and key[0] in gone  # only a tag is left, and that can be forged. Promise 28 counts the batch
        if j.interval and not unknowable and last.status == 503 and last.sent > calm + 25_000:
            if not any(a.status == 404 or a.status == 200 and a.said["final"] for a in answers if a.answered > j.life(relay, last.answered).start):
                yield Miss(33, "still 503", f"{item[:12]}, {j.where(last)}; it expired at {j.t(ack.expiry)}")
        if j.interval and last.status == 200:
            j.seen[33] += last.said["final"]
        late = [a for a in answers if j.interval and a.status == 200 and not a.said["final"] and a.sent > calm + 25_000 and not (unknowable and a.said["state"] == "undecided")]
        for a in late[-1:]:
            why = "ruled out by a lost batch" if ack.expiry <= j.lost_until else "though it is included" if key else "and it is not included"
            ending = "ended late" if final and final.answered > a.sent else "never ended"
            yield Miss(33, f"{ending}, still `{a.said['state']}` and not final, {why}", f"{item[:12]}, {j.where(a)}; it expired at {j.t(ack.expiry)}")
    for item, said in endings.items():
        if len(said) > 1:
            yield Miss(12, "relays end an item differently", f"{item[:12]}: {said}")


def six_ticks(j):
    """Promises 14 and 17."""
    waits, worst = [], 0
    for s in j.taken.values():
        if s.said.get("state") == "included" and s.habit != "wait":
            continue
        ended = j.ended(s)
        for builder in j.builders:
            for life in j.lives[builder]:
                if life.end < s.synced or life.start > ended or life.ready == NEVER:
                    continue
                due, seen = j.due(s, life), min((at for at in j.covered.get((s.id, builder), ()) if life.start < at < life.end + 50), default=NEVER)
                if seen < NEVER and due == s.synced + SIX and not j.faults(s.sent - 10_000, due) and s.sent > j.r.start + 3000 and not any(
                        s.sent - 10_000 < l.end < due for l in j.r.lives if l.end < j.r.end) and not j.r.overloads:
                    waits.append((seen - s.sent, j.starved(s.sent, seen)))
                if min(life.end, j.r.end) <= due or j.lost_with_its_disk(s, due + 20_000) and not (
                        j.running(s.node, s.sent, due) or s.replicated and j.others_well(s, s.sent, due)):
                    continue
                j.seen[14] += 1
                late = min(seen, ended, life.end) - due - j.stalled(due - SIX, min(seen, ended, life.end))
                if late > 0:
                    worst = max(worst, late)
                    delayed = "under a delay" if j.faults(due - SIX, due, kinds={"delay"}) else j.state_of(builder, due)
                    kind = "never covered" if seen == NEVER else "expired after it was late" if j.expired(s) else "late"
                    yield Miss(14, f"{kind}, {delayed}",
                               f"{s.id[:12]} accepted by {j.where(s)}: due at {j.name(builder)} by {j.t(due)}, covered {j.t(seen)}, left the pool {j.t(ended)}",
                               j.starved(due - SIX, due + late))
    if worst:
        j.figures.append(f"the latest pair took {(SIX + worst) / TICK:.1f} ticks")
    if len(waits) >= 200:
        j.seen[17] += len(waits)
        p99 = sorted(waits)[len(waits) * 99 // 100]
        if p99[0] > 4 * TICK:
            yield Miss(17, "p99", f"{p99[0] / TICK:.1f} ticks", p99[1])


def outlives_its_disk(j):
    """Promise 9, for items too that live for under two blocks, and with no chain."""
    needed = SIX + 4 * TICK  # to dial a builder, and deliver
    for s in j.valid:
        if s.replicated and j.life(s.node, s.sent).end < s.expiry and j.lost_with_its_disk(s, NEVER) and any(
                j.others_well(s, at, at + needed) for at in range(int(s.answered), int(min(s.expiry, j.r.end) - needed), TICK)):
            j.seen[9] += 1
            if s.id not in j.settled and s.id not in j.told and not any((s.id, builder) in j.covered for builder in j.builders):
                yield Miss(9, "no builder ever had it", f"{s.id[:12]} acknowledged by {j.where(s)}, to live until {j.t(s.expiry)}")


def inclusion(j):
    """Promises 9 to 11."""
    if not j.interval:
        return
    fates = Counter()
    for item, sends in j.sent.items():
        acks = [s for s in sends if j.taken.get((s.node, item)) is s]
        if not acks:
            continue
        key = j.included.get(item)
        if not key and (j.told.get(item), j.chain.get(j.told.get(item))) in j.unseen:
            fates["in a batch that nobody could fetch"] += 1
            continue
        kept = [s for s in acks if not j.lost_with_its_disk(s, s.expiry)]
        acknowledged = [s for s in sends if s.replicated]
        s = (kept or acknowledged or acks)[0]
        held = any(at < life.end and life.end > s.expiry for b in j.builders for life in j.lives[b] for at in j.covered.get((item, b), ()) if life.start < at)
        if not (kept or held or acknowledged):
            fates["included" if key else "only logged, and gone with their relay's disk"] += 1
            continue
        if not (key or kept or held) and all(map(j.lost_with_every_disk, acknowledged)):
            fates["replicated, and gone with their relay's disk and every builder's"] += 1
            continue
        promise = 11 if kept else 10 if held else 9
        j.seen.update([11] if kept else [9, 10] if held else [9])
        missed = [height for (height, time), batch in j.batches.items() if (height, time) in j.stands and s.sent < time < s.expiry
                  and (not key or height < key[0]) and j.builders[batch.builder] not in j.hostile
                  and j.due(s, j.life(j.builders[batch.builder], time)) < time]
        sealed = any(s.synced + SIX < time < s.expiry for _, time in j.stands)
        fates["included" if key else f"left out of {min(len(missed), 2)} batches that owed them a place" if sealed else "with no batch between their sixth tick and their expiry"] += 1
        if len(missed) >= 2 and not (promise == 9 and key):
            kind = "ruled out by a lost batch" if s.expiry <= j.lost_until else "included late" if key else "never included"
            yield Miss(promise, "probably in a lost batch" if j.owed_to_a_lost_batch(item) else kind, f"{item[:12]} accepted by {j.where(s)}, to live until {j.t(s.expiry)}: left out of {len(missed)} batches from {min(missed)}")
    j.figures.append("items taken: " + ", ".join(f"{n} {fate}" for fate, n in fates.items()))


Told = namedtuple("Told", "what node key sent answered status said")


def as_story(s):
    return Told("story", s.node, s.id, s.sent, s.answered, 200, s.said)
