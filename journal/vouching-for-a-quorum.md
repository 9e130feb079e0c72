# Vouching for a quorum

This is a design for [bug 520](bugs/bug-520-large-orphans-are-late.md) and [bug 560](bugs/bug-560-an-item-waits-for-one-out-of-reach.md). **It is not built.**
Its figures are arithmetic for 4,000 relays, 40 builders and 3,500 segments a tick, unless they say otherwise. Nobody else has checked its arguments. With no chain, or one builder, nothing changes.

## The problem

Today `replicated` takes over a third of the builders, so it may rest on one honest builder. If the relay has a twin, that builder alone must get the segment to the others, and hostile relays can fill its queue.
Allowances keep room for such segments, and relays keep accounts so as not to pass that room. [No such rule can close every case](spent-allowances.md#why-there-is-none) while a third suffices. The price is now accepted: `replicated` may wait for a quorum.

## The invariant

A builder *echoes* a segment to tell the other builders that it has that version live. A segment is *secured* at a builder once a quorum have echoed it, or keep it as an orphan with room; or once over a third say that it is secured.

**A builder vouches only for a segment that is on its disk and that it knows to be secured. A relay says `replicated` only on a quorum's vouchers.**

So when a client hears `replicated`:

1. At least 14 honest builders have the segment on their disks, and every quorum has one of them.
2. Those 14 say that it is secured, which convinces every honest builder. From then on no credit, allowance or ration holds the segment back.
3. Hostile nodes can't fill that way. Each secured segment was paid for by its origin's credit or allowance at 14 honest builders of 27. So they can secure about twice what one builder would carry, where today each honest builder can be given a queue of its own.

These are the two rounds of Bracha's broadcast, as in `bequest/secured.go`. But the voucher is the second round, and the relay counts it. So an answer waits for one more crossing between builders, and not for two.

## The messages

No message is new. Two get a field.

**Echoes ride in `Vouchers`.** Each builder already sends each other one of those three to six times a tick. It gains a list of rows, each with a bitmap of the cells that have become live since the last, and a print of each cell's digest.

- A print is `set.Printer`'s, cut to 2 bytes, under a salt that only the two ends of the link know. An origin can't aim at a collision, and a hostile builder can spoil only its own word.
- Chance makes an honest builder's echo of a rival count, once in 65,536. That deceives one voucher by one echo. For a false `replicated`, all 14 honest vouchers must be deceived about one segment.
- An echo does not wait for the disk, so the sync and the crossing overlap. A builder that restarts may echo a second version of a name. The allowance has room for two.
- An echo may come before its segment. A fresh row keeps such prints until the segment comes.
- A batch goes when it would today, or once echoes have waited for a quarter of a tick.
- Only fresh cells are echoed unasked, so a return from a halt echoes no backlog. A relay that still waits asks in its beats, as today (`Unvouched`). Each builder that hears the question echoes that cell again, to all.

**`Have` says what is secured.** It gains a bitmap for each row, or one bit if that is all that it announces. No client waits for this.
A builder that lacks a cell which over a third call secured asks one of those for it, before other old cells, and carries it without credit. That is one version of each name.

**Calls stay, for twins.** A builder puts a cell in its will if over a third echo another print, or if it is not secured after two ticks although a quorum are heard. From there `secured.go` works as today, and counts orphans that have room.
In a halt no quorum is heard, so nobody calls. In bug 2120 such calls took a third of the surviving builders' loops.

| at a builder | today | added |
| --- | --- | --- |
| bytes on a link in a tick | about 12 KB of vouchers | 7 KB of prints, and 4 KB of bitmaps |
| bytes in all, each way | about 40 MB/s in | 0.9 MB/s |
| messages | | up to two more on a link in a tick |
| prints made, and prints checked | none | 137,000 of each in a tick. At 3 ns that is 1 ms, if a row's digests lie side by side |
| memory | | 3.5 MB of early prints, and 5 MB of bitmaps for the longest halt |
| vouchers passed on for a feed's peer | 27 | 40, since 13 may be false |

A relay checks 27 tags for a segment, in place of 14. `wire.Split` counts `Vouchers` apart from set encoding. If a review holds that echoes are set encoding, they pass its 4 KB a link, and the fourth option below is needed.

**Time.** An echo waits about 85 ms for its batch and travels about 70 ms, both for the 27th of 40. The 27th voucher comes about 85 ms after the 14th. That adds about 240 ms.
A trial with calls, among 64 relays and 7 builders, took `replicated` from 700 to 952 ms at the median, and from 976 to 1,260 ms at p99 (simulated, one run). In `inclusion`, 24% were `unconfirmed`, since a sixth of that run has no quorum.
With 13 builders silent, each answer waits for the slowest honest one, twice. That is the case most likely to miss the 2 s for an answer, so measure it first.

## What is deleted

| file | what goes |
| --- | --- |
| `outbox/excess.go` (162 lines) | All but `Delivers`, which becomes a fixed bound in memory on what an appealing relay holds. |
| `outbox/advance.go` (109) | All. Salvaged items no longer wait for a checkpoint. |
| `custody/{checkpoint,lease,recover}.go`, `machine/relay/relay.go`, `node/relay.go` | Checkpoints that are written for `Spent`, and `DoubtDisk`. |
| `bequest/survey.go` (100) | All, with `Answer.Debts` and the empty list that asks for them. |
| `bequest/bequest.go` | `YoungClaim`, `ClaimTicks`, and `Excess` in a list. `BaseClaim` only sizes an allowance. |
| `bequest/accounts.go` | `Vouchable`, arrears and `noteArrears`. `Had` stays. |
| `bequest/will.go` | The ranks `widelyHeld` and `vouchedFor` become one, for what is secured. `owed` goes. |
| `orphan/allowance.go`, `orphan/reserve.go` | `Strained`, `Exposed`, `Owe`, `debts`, `adopted`, and room apart for excess. Allowances stay, as each origin's share of the orphans' room. |
| `builder/bequest.go` | The probes of exposed origins, since prints show a rival within a tick. |
| `courier/collector.go` | The branch of `enough` for builders in the exit queue, which asks for a quorum already. |
| `machine/relay/{claim,unlogged}_test.go` (421) | Their subjects are gone. The attacks in `queue_test.go` and `burst_test.go` stay, and count vouchers. |

That is about 550 lines of the product, for about 250 in a new `courier/echo.go`. The issuer must tell "synced" from "vouched for": a segment's voucher waits until all that it links to is synced, and not until that is secured here.

## Bug 520, case by case

Each listed case spends a twin's allowance at the other builders, and then has one honest builder vouch at once. That builder now gives no voucher, and one voucher would not be enough.

| case | why it closes |
| --- | --- |
| Claims that a bare quorum vouched for | The next bundle has room at 14 honest builders. If hostile ones complete a quorum it is secured, and the other 13 need no room. If not, nobody hears `replicated`. The trial had this bundle in a block in time. |
| The same with no rivals, where bundles were slow to reach 13 builders | Likewise. In the trial the bundle got no voucher. |
| An empty disk in a young chain | No promise rests on what a relay remembers. A further life's segments find no room, so they are `unconfirmed`. |
| An old disk that doesn't show | Likewise. |
| Three lost disks in 430 s | Likewise. |
| A load that fades under its claims | A builder's count of the load decides only whether a segment is secured, and not what becomes of one that is. |
| Late: a lone holder learns of the twin from a block, or has over 64 orphans of one origin | A `replicated` segment has no lone holder, and needs no room. |
| Late: hostile relays spend all their allowances at once | Secured orphans must go first in a bequest and in a block. They can still wait behind other secured ones, of which each origin has a bounded number. |

**What stays open.** `logged` and `unconfirmed` items are owed all that they were, and `TestBusyTwinsSegmentsReachEveryBuilderByTheNextBlock` keeps its mark for them.
There is one risk of doing worse. Today hostile clients can't spend an honest twin's allowance, since the relay signs their load as excess. Without that mark the allowance goes to whichever segments come first.
So play `burst` with `logged` items before and after step 5. If it gets worse, keep the mark, set by a count in memory, with nothing on disk.

Bugs 700, 531 and 1062 become the rule, and are not fixed by it.

## Bug 560

A relay links B only to a `replicated` A. So 14 honest builders have A on disk, and a chain that makes blocks has at least one of them. A proposer that lacks A hears that it is secured, or is asked for it by B's link, and fetches it.
A side of a cut has no `replicated`, so it makes no new links. That removes the case that needs no attacker.

One holder's word is not over a third's. So the rule above must also free from credit a cell that a secured segment links to.

What is left needs all of A's reachable honest holders to lose their disks. [Covering only what is whole](results/bug-560-covered-only-whole.patch) then keeps B from being called `covered`. It makes that word true, and it saves no item: the bug's page measured as many expiries with it as without.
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
| Signed vouchers, which a bequest carries as a certificate | 280,000 signatures a second in the network, and 7,000 at each builder. |

## Upgrade

The protocol's number rises, so all nodes change together. No store format changes.

- A checkpoint's `Spent` is read and ignored, and written as 0. A relay that goes back to an older release then has a whole claim, as after an old disk that doesn't show.
- `ExcessFlag` is under a segment's digest, so stored segments keep it. `Asked` goes on masking it, and nothing else reads it.
- Replicas come back as live segments or orphans, as today. They are old, so they are secured only if a relay asks.
- An item that was `replicated` before the upgrade keeps that state, and the older, weaker promise, for the rest of its life. Stored links may name such segments. So stop the load for a few blocks first, if that matters.

## The order of landing

Each step passes the gate by itself.

1. Echoes, and the count of what is secured. Nothing acts on it. Measure bytes and CPU at full size, and how long after a builder covers a segment it is secured.
2. `Have` says what is secured, and such a cell needs no credit. Rivals go to the will by their prints.
3. The audit excuses `unconfirmed` wherever it finds no quorum. Someone else checks that change.
4. Builders sync all at once, and vouch only for what is secured. Relays count a quorum. The three attacks lose their marks, and must now show either no `replicated` or a block in time.
5. The deletions, at relays first and then at builders.
6. Cover only what is whole.
7. The documents, a tester on real processes, and a full-size run with 13 builders silent.
