# A review of the design for vouching for a quorum

It checked [the design](../vouching-for-a-quorum.md), as of d5813eec, against the code. **All of it is by reading and arithmetic, and nothing was played.** Figures are for 4,000 relays and 40 builders, 13 of them hostile.

**Verdict.** The idea holds, but as written it would have brought new losses and a flood. The design now has the cures below, and nobody has checked those.
Hole 6 has no cure, so bug 520 narrows and does not close. Hole 12 needs a ruling.

## Losses and floods

### 1. A link frees any segment from credit

The design freed from credit "a cell that a secured segment links to". But an origin chooses its links. Each of 400 hostile relays signs one item a tick, which links to an unpaid bundle of 1,000.
Every builder then carries those bundles: 400,000 items a tick, or 40 times the rating.

**Cure.** Drop the rule. What an honest relay links to is secured in its own right.

### 2. "Secured" names a cell, and no version

`Have` has only bitmaps. So a hostile relay has a segment of one item secured, and a hostile builder answers the want with a rival of 1,000, which needs no credit.
And a builder that holds a twin's other version hears that its cell is secured, and vouches for the wrong segment.

**Cure.** A builder's word counts only for the version whose print it has given. A builder that lacks the prints asks for them.
Such answers need all 4 bytes: with 2, one rival in 2,400 matches some honest builder's print, and 13 liars supply the rest.

### 3. A secured segment never reaches the builders that have its rival

A twin's Y is live at 14 honest builders, and X at the other 13. The hostile ones echo Y and vouch, so Y is `replicated`.

- Y's holders see just 13 other prints, and Y is secured. So neither rule puts it in a will.
- The other 13 don't lack the cell, so they don't ask (`backfill.news`). They take no other version even once X has expired.
- X expires before a block has it, so no notice shows the rival. Its bequests stand in the hostile relays' queue.

Y then waits for a holder's turn. That can be 26 turns away, and with blocks of 10 s no item lives so long.

Nor does a will suffice. An heir learns that an orphan is secured only once it has it (`Will.Tell` skips what it lacks), so the orphan comes at 52 KB a tick.
A giver says nothing once it has vouched (`ownWord`), and `makeRoom` and `thinOut` may drop a secured orphan.

**Cure.** A builder asks for the *version* that it lacks, and adopts it as its own orphan if the name is taken. In calls, an heir counts the givers' words for what it lacks too, and over a third give it room. `owed` stays.

### 4. A restart forgets what is secured

The invariant needs all 14 honest vouchers to go on saying so. If one restarts before the other 13 builders have heard it, as in a cut, 13 say so and convince nobody.
The design had a replica secured again "if a relay asks". A relay that has said `replicated` never asks again (`Collector.Tick`), and the hostile builders would not echo a second time.

**Cure.** A builder syncs a small mark of what is secured before it vouches. That probably takes store format 9.
The other way is today's order, in which a withheld segment is synced only once it is secured. It needs no format, but exports could not be written as they come, and in a halt no builder would sync anything.

### 5. The relay's accounts are not needless

- **Appeals rest on them.** An appeal's segments are orphans, and draw on the allowance for up to 310 s, also after a block has them. A bound on what the relay *holds* lets it accept more with each block.
  After about 800 KB the builders have no room, and accepted items expire. Only `exposure.spent` prevents that today, and only `Spent` does so across restarts.
- **Hole 6 falls back on the allowance.** Without `ExcessFlag`, hostile clients spend it for any twin, which is worse than today.

**Cure.** Keep the flag and the count. Delete what is on disk only once appeals need no allowance (bug 118).

### 6. One lost disk undoes the proof (open)

The fault model lets all but one of an item's honest disks be lost. Take the cut of hole 4, and wipe one of the 14 before it heals. The other 13 look just like 13 liars, so no count can tell them apart.
It is the same if a reorg undoes a voucher's seat, or if the roster grows to 43, where it takes 15. A voucher that leaves while it runs is no such case, since it bequeaths all under its former key.

The segment then has only its origin's credit or allowance, as today. So a loss takes a twin, a spent allowance, hostile builders and relays, *and* one of those faults before the word has spread.

**No cure but signed vouchers,** which lost on their cost. Bug 520 stays listed for this case, with a marked test.

## Halts, and late answers

### 7. In a halt every relay takes itself for censored

Vouchers are also a relay's only sign that its segments are delivered. With no quorum there would be none, where today 14 builders suffice. All 4,000 relays would then:

| do this | by |
| --- | --- |
| try one builder after another, from 3.25 ticks on | `Outbox.overdue`, `Pursue` |
| call builders with their whole backlogs, from 6.5 ticks on | `Outbox.appeal` |
| **refuse after about 1,100 items,** though each side of a cut owes 90% | `appealing`, `Delivers`. Only the test of `Excess` in `appeal` prevents that today |
| run the mesh at full speed | `hurry`, `wasLate` |
| refuse if their builders shed work | `Vouching`, `arrears` |

**Cure.** A builder that can't vouch in time sends a *receipt*. Over a third of those mean delivered, and all of the above go by that.

### 8. A batch takes a segment before it is secured

`Courier.Dropped` remembers only what was vouched for, and builders echo only what is live. With blocks of 1 s or less, a batch can take a segment while its echoes travel.
If that happens at 14 builders the relay never has a quorum, and its client waits for `final`, which takes about the 2 s that an answer has.

**Cure.** A builder goes on counting echoes for a synced segment that a batch has taken, and echoes it if asked, until the batch is witnessed.

### 9. Questions make a storm of echoes

Each builder's beat may have 320 questions, each for a run of 9 segments, and each was to be echoed to all. After a halt that is up to 115,000 cells a tick: 230 KB on a link, and 18 MB/s at a builder.
Hostile builders can cause two thirds of that at any time.

The rule "not secured after two ticks although a quorum are heard" also holds for a whole backlog as a halt ends. So the calls of bug 2120 would come during the recovery.

**Cure.** A builder that needs echoes asks for them, and only it is answered, within a bound. A cell goes to the will only if prints differ.

### 10. Not every "over a third" becomes a quorum

| use | what it needs |
| --- | --- |
| `Collector.Enough`, for `replicated` and links | a quorum, with a chain |
| `Collector.groups`, for checks of repeats | a third. With a quorum, 13 liars and one builder that is a block behind would spoil each check |
| `Collector.Refused`, and `Outbox.Vouching` | a third |
| the branch of `enough` for the exit queue | It stays, for those checks. The design misread it: it is what lets a third suffice |
| `spoilt` in `Collector.count` | the new threshold, or every relay asks for express routes for ever |
| `telling` in `Courier.Take` | Honest builders alone reach 27, but not 40. With one false tag and 12 silent builders, a peer's last voucher would wait for a beat. So each after the 27th is due |

### 11. Smaller gaps

- Builders' links have no salt today. The sender must draw one for each link.
- Echoes and words must be forgotten when a seat's key changes, as vouchers are. A removed builder must not count itself.
- `Have` announces each cell once, and with one shard that is before it is secured. So the secured cells need their own list of news.
- `Will.Secured` and `Available` know only the will's entries. Unless echoes feed them, a secured twin's segment still shares the 2,048 items that a block has for rivals.
- A segment that is carried without credit must still be charged, and fit the builder's memory. With the builders' slack of 1.5, hostile origins can secure nearly three times their credit, and not twice.
- `sendBatches` asks for no wake, so an idle builder would hold its echoes until the next beat.
- Prints show no rival that was signed during a cut, since old cells are not echoed. So the probes of `Exposed` origins are still needed, for `logged` items.
- The patch for covering only what is whole no longer applies (`git apply --check`). It saves no item, so it can't close bug 560.

## Costs that the design left out

### 12. Echoes are set encoding

They say which cells and versions a node has, like a `Have` or the prints of an `Offer`, which both count. With shards the bound is 4 KB on a link in a tick, and echoes add 11 KB.
To put them in a message that `wire.Split` counts apart would hide the miss. **It takes a ruling** that links between builders have more room, or the miss must be reported. One mesh has 32 KB, which is enough.

### 13. Time

- The bound for `replicated` is 1,250 ms at p99. The two sets of machines gave 1,005 and 1,322 ms, so 240 ms more leaves no slack on the better one.
- `quietLate` is 1.5 ticks, and was chosen for today's vouchers. Half a tick more may make healthy relays hurry.
- With 13 builders silent, one broken link leaves its two ends an echo short. They wait for `Have`, so clients do too.
- A twin's segment that is live at 14 honest builders, with 13 silent, is neither `replicated` nor refused, since nobody vouches for an orphan. It is included, but it is `unconfirmed`.

## What held

- A quorum's vouchers come from at least `builders - Quorum + 1` honest builders, for any number of builders. That is the threshold of `secured.go`, and the right one for "over a third say so".
- While those builders keep their disks and seats, each listed case of bug 520 closes, given the cures of holes 2 to 4.
- Two bytes suffice for an unasked echo. Each honest voucher has the segment live, whatever it was told.
- `Strained`, `Owe`, `debts`, `adopted`, the will's arrears and the survey serve only `Vouchable`, and go with it.
- Bug 560's case with no attacker ends, since a side of a cut makes no links. Any quorum has an honest builder that synced A.
- With no chain or one builder, `Vouchable` already passes everything. With two or three builders the quorum is all of them, so one that is down ends `replicated`, as it does the chain.
- The bytes, prints and memory of a healthy network add up.
- Stored state of f4aad09f opens as before. Its replicas have no marks, so they have the older promise, as the design says.

**Not checked:** chains with an outside engine, wrong clocks, and what the audit must change.
