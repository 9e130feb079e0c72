# Vouching for a quorum

This is a design for [bug 520](bugs/bug-520-large-orphans-are-late.md) and [bug 560](bugs/bug-560-an-item-waits-for-one-out-of-reach.md). **It is not built.**
Its figures are arithmetic for 4,000 relays, 40 builders and 3,500 segments a tick, unless they say otherwise. [A review](reviews/review-of-vouching-for-a-quorum.md) found holes in its first version. This one has the cures, which nobody else has checked. With no chain, or one builder, nothing changes.

## The problem

Today `replicated` takes over a third of the builders, so it may rest on one honest builder. If the relay has a twin, that builder alone must get the segment to the others, and hostile relays can fill its queue.
Allowances keep room for such segments, and relays keep accounts so as not to pass that room. [No such rule can close every case](spent-allowances.md#why-there-is-none) while a third suffices. The price is now accepted: `replicated` may wait for a quorum.

## The invariant

A builder *echoes* a segment to tell the other builders that it has that version live. A segment is *secured* at a builder once a quorum have echoed it, or keep it as an orphan with room; or once over a third say that it is secured.

Each of those words counts only for the version whose print or digest came with it.

**A builder vouches only once its disk has the segment, and a mark that it is secured. A relay says `replicated` only on a quorum's vouchers.**

So when a client hears `replicated`:

1. At least 14 honest builders have the segment on their disks, and every quorum has one of them.
2. Those 14 say that it is secured, also after a restart. While all keep their disks and seats, that convinces every honest builder. From then on no credit, allowance or ration holds the segment back.
3. Hostile nodes can't fill that way. Each secured segment was paid for by its origin's credit or allowance at 14 honest builders of 27. So they can secure about twice what one builder would carry, which is three times their credit, where today each honest builder can be given a queue of its own.

These are the two rounds of Bracha's broadcast, as in `bequest/secured.go`. But the voucher is the second round, and the relay counts it. So an answer waits for one more crossing between builders, and not for two.

## The messages

No message is new. Two get fields.

**Echoes ride in `Vouchers`.** Each builder already sends each other one of those three to six times a tick. It gains a list of rows, each with a bitmap of the cells that have become live since the last, and a print of each cell's digest.

- A print is `set.Printer`'s, cut to 2 bytes, under a salt that the sender draws for each link, and sends first. An origin can't aim at a collision, and a hostile builder can spoil only its own word.
- Chance makes an honest builder's echo of a rival count, once in 65,536. That deceives one voucher by one echo. For a false `replicated`, all 14 honest vouchers must be deceived about one segment.
- An echo does not wait for the disk, so the segment's sync and the crossing overlap. A builder that restarts may echo a second version of a name. The allowance has room for two.
- An echo may come before its segment. A fresh row keeps such prints until the segment comes.
- A batch goes when it would today, or once echoes have waited for a quarter of a tick. That needs a wake.
- Only fresh cells are echoed unasked, so a return from a halt echoes no backlog.
- A synced segment that a batch has taken is still echoed and counted, until the batch is witnessed (`courier/decided.go`).
- A builder forgets a seat's echoes and words when its key changes, and counts itself only while it has its seat.

**A builder may ask for echoes,** by a bitmap in `Vouchers`. Only the asker is answered, with 4 bytes of each print and a bit for "secured". A link answers for at most 4,096 cells in a tick, and the asker gives origins equal parts.
It asks about an unsecured cell that a relay's question names (`Unvouched`), and about the cells of the next rule.

**`Have` says what is secured,** in a list of news of its own, since a cell may be announced first. That bit counts for the version which its sender has echoed on that link.
If over a third call a cell secured, and have not echoed a version that this builder holds, it asks them for their prints, and wants the cell from one of them before other old cells.

- It does so also if it has a rival under that name, or had one that expired.
- If what comes matches the prints of over a third that call it secured, it needs no credit. It is still charged to its origin, and must fit the builder's memory.
- It becomes live if the name is free, and otherwise the builder's own orphan. Anything else that comes needs credit, and counts as a failure of its sender.
- What is secured in any way is so for `Will.Secured` and `Available`, and so has no ration in a block.

**A mark on the disk** names a replica, and a bitmap of its segments that are secured. One small record has all that is new, and the vouchers wait for its sync.

**Calls stay, for twins.** A builder puts a cell in its will if over a third echo another print, or if a quorum have echoed that name and it is still not secured. From there `secured.go` counts orphans that have room.
So neither a halt nor its end makes calls, unless prints differ. In bug 2120 such calls took a third of the surviving builders' loops.

A giver's list now says `knowsSecured` after it has vouched too. An heir counts those words also for a digest that it lacks, and over a third give that orphan room which nothing takes away. The words that it keeps are one list for each giver.

**A receipt** is a voucher under another tag, which says only that the segment is synced. A builder sends one if it has no voucher to give half a tick after the sync, or at once if it hears no quorum. Couriers count the two kinds apart.
A segment is *delivered* once over a third have sent either. Without that, every relay would take a halt for censorship, appeal, and refuse.

| at a relay | goes by |
| --- | --- |
| `replicated`, links, `spoilt`, and asking again | a quorum's vouchers; with no chain, over a third's |
| pursuit, appeals, `hurry`, `outrun` and `Vouching` | delivery |
| checks of repeats, and `Refused` | over a third, as today |

On an express route, a courier sends on each voucher after the 27th, since the 40th may never come.

| at a builder | today | added |
| --- | --- | --- |
| bytes on a link in a tick | about 12 KB of vouchers | 7 KB of prints, and 4 KB of bitmaps |
| bytes in all, each way | about 40 MB/s in | 0.9 MB/s |
| messages | | up to two more on a link in a tick |
| prints made, and prints checked | none | 137,000 of each in a tick. At 3 ns that is 1 ms, if a row's digests lie side by side |
| memory | | 3.5 MB of early prints, and 5 MB of bitmaps for the longest halt |
| vouchers passed on for a feed's peer | 27 | 40, since 13 may be false |

A relay checks 27 tags for a segment, in place of 14. The review holds that echoes are set encoding, and with shards they pass its 4 KB a link. That needs a ruling, the fourth option below, or a reported miss.

**Time.** An echo waits about 85 ms for its batch and travels about 70 ms, both for the 27th of 40. The 27th voucher comes about 85 ms after the 14th. That adds about 240 ms, and the mark's sync. The bound at p99 is 1,250 ms, and the last real runs had 1,005 and 1,322. Check too that healthy relays don't pass `quietLate`.
A trial with calls, among 64 relays and 7 builders, took `replicated` from 700 to 952 ms at the median, and from 976 to 1,260 ms at p99 (simulated, one run). In `inclusion`, 24% were `unconfirmed`, since a sixth of that run has no quorum.
With 13 builders silent, each answer waits for the slowest honest one, twice. That is the case most likely to miss the 2 s for an answer, so measure it first.

## What is deleted

| file | what goes |
| --- | --- |
| `bequest/survey.go` (100 lines) | All, with `Answer.Debts` and the empty list that asks for them. |
| `bequest/accounts.go` | `Vouchable`, arrears and `noteArrears`. `Had` stays. |
| `bequest/will.go` | The ranks `widelyHeld` and `vouchedFor` become one, for what is secured. `owed` stays. |
| `orphan/allowance.go`, `orphan/reserve.go` | `Strained`, `Owe`, `debts` and `adopted`. `Exposed` stays, since old cells are not echoed. |
| `outbox/pursue.go` | The test of `Excess` in `appeal`, since excess segments get receipts. |

**The relay's count and `ExcessFlag` stay** (`outbox/excess.go`). Appeals and a twin's `logged` items have only the allowance, and so does the open case below.
The part of that count which is on disk can go once appeals need no allowance ([bug 118](bugs/bug-118-builders-that-decline.md)): `outbox/advance.go`, `Spent`, `DoubtDisk`, `YoungClaim`, and their tests in `machine/relay/{claim,unlogged}_test.go`.

So the product grows at first, by `courier/echo.go` and the marks. The issuer must tell "synced" from "vouched for": a segment's voucher waits until all that it links to is synced, and not until that is secured here.

## Bug 520, case by case

Each listed case spends a twin's allowance at the other builders, and then has one honest builder vouch at once. That builder now gives no voucher, and one voucher would not be enough.

| case | why it closes |
| --- | --- |
| Claims that a bare quorum vouched for | The next bundle has room at 14 honest builders. If hostile ones complete a quorum it is secured, and the other 13 need no room. If not, nobody hears `replicated`. The trial had this bundle in a block in time. |
| The same with no rivals, where bundles were slow to reach 13 builders | Likewise. In the trial the bundle got no voucher. |
| An empty disk in a young chain | `replicated` does not rest on what a relay remembers. A further life's segments find no room, so they are `unconfirmed`. |
| An old disk that doesn't show | Likewise. |
| Three lost disks in 430 s | Likewise. |
| A load that fades under its claims | A builder's count of the load decides only whether a segment is secured, and not what becomes of one that is. |
| Late: a lone holder learns of the twin from a block, or has over 64 orphans of one origin | A `replicated` segment has no lone holder, and needs no room. |
| Late: hostile relays spend all their allowances at once | Secured orphans must go first in a bequest and in a block. They can still wait behind other secured ones, of which each origin has a bounded number. |

**What stays open.** `logged` and `unconfirmed` items are owed all that they were, and `TestBusyTwinsSegmentsReachEveryBuilderByTheNextBlock` keeps its mark for them.

**A `replicated` item can still be lost.** One of its 14 honest vouchers may lose its disk or its seat before the other builders have heard them all, as in a cut. The other 13 then look like 13 liars, and the segment has only its origin's allowance.
With a twin, one of the cases above and hostile relays' queues, it can expire. Only signed vouchers would close that, so bug 520 stays listed, with a marked test for this case.

Bugs 700, 531 and 1062 become the rule, and are not fixed by it.

## Bug 560

A relay links B only to a `replicated` A. So 14 honest builders have A on disk, and a chain that makes blocks has at least one of them. A proposer that lacks A hears that it is secured, or that another builder has it, and fetches it.
A side of a cut has no `replicated`, so it makes no new links. That removes the case that needs no attacker.

A link frees nothing from credit, since hostile relays choose their links. If too few of A's holders are left to call it secured, A is fetched like any backlog.

What is left needs all of A's reachable honest holders to lose their disks. [Covering only what is whole](results/bug-560-covered-only-whole.patch) then keeps B from being called `covered`. It makes that word true, and it saves no item: the bug's page measured as many expiries with it as without. So that case stays listed. The patch no longer applies as it is.
Builders that are catching up already fetch each origin's oldest segments first.

## Options that lost

| option | why |
| --- | --- |
| Ask about each segment in calls, as the trial did | A call lists 2,048 segments once in four ticks, and 14,000 come in that time. Each is a new connection. |
| Only the relay counts a quorum | Simulated, it adds just 86 ms. But builders don't learn what the relay has counted. All that they see is 14 holders, and 13 liars and one honest builder look the same, for 27 versions of a name. |
| Digests, or one hash for each row, in `Have` | `Have` goes once a tick, for rows that are 1.25 ticks old, which adds over 600 ms. Digests are 9 MB/s. One rival spoils a row's hash, and a hostile tenth can put one in every row. |
| Echo an export's root, or one sum for each batch, with prints only after a mismatch | It takes a tenth of the bytes while all is well. Under attack every batch mismatches, and pays one more round trip. It is a second way beside the prints. |
| One print for all links | A hostile builder tells the salt to a hostile relay, which then finds two versions with one print. A print that stands that has 16 bytes or more: 4.4 MB/s. |
| Both rounds between builders, and then a third's vouchers | It is one crossing slower, and `replicated` would rest on one honest disk. |
| Sync a segment only once it is secured, in place of a mark | It needs no new store format. But an export could not be written as it comes, and in a halt no builder would sync anything. |
| Signed vouchers, which a bequest carries as a certificate | 280,000 signatures a second in the network, and 7,000 at each builder. |

## Upgrade

The protocol's number rises, so all nodes change together. The marks take store format 9, unless an older release can be shown to pass over them.

- Checkpoints and stored segments are unchanged.
- Replicas come back as live segments or orphans, as today. Those from before the upgrade have no marks, so they are secured only if a relay asks.
- An item that was `replicated` before the upgrade keeps that state, and the older, weaker promise, for the rest of its life. Stored links may name such segments. So stop the load for a few blocks first, if that matters.

## The order of landing

Each step passes the gate by itself.

1. Echoes, and the count of what is secured. Nothing acts on it. Measure bytes and CPU at full size, and how long after a builder covers a segment it is secured.
2. `Have` says what is secured, and builders ask for prints. A secured version needs no credit and no room. Rivals go to the will by their prints.
3. The audit excuses `unconfirmed` wherever it finds no quorum. Someone else checks that change.
4. Receipts and marks. Builders sync all at once, and vouch only for what is secured. Relays count a quorum. The three attacks lose their marks, and must now show either no `replicated` or a block in time. Holes 1 to 9 of the review each get a test.
5. The deletions.
6. Cover only what is whole.
7. The documents, a tester on real processes, and a full-size run with 13 builders silent.
