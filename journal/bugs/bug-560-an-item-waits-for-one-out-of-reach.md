# Bug 560: a delivered item waits for an earlier one that no honest builder has (open)

**Found by** [the review of allowances and order](../reviews/review-of-allowances-and-order.md).

**How it shows.** One hostile builder and one honest builder of four vouch for item A, and then for item B, whose segment links to A's. The relay goes down, and the honest builder loses its disk.
The hostile builder now gives B alone to every builder. No block may have B until A has expired or the relay is back. In virtual time B was in none of 25 honest blocks, and expired.
With a life of 15 s for A in place of 60, B was included.

That misses the fault model's row on time, since two honest blocks followed B's delivery. Nobody is told anything false, and both items are still on the relay's disk.
The hostile builder gains nothing by it: B would also have expired had it kept B back.

The relay's return ends the wait. It takes over a third of the builders to be hostile, wiped or away, and A must have reached no other builder and no peer of its relay.

**Why it is open.** The relay may return with A at any time, so including B could break [the promise of order](../order.md).

| option | verdict, by reasoning |
| --- | --- |
| A link ends shortly before B expires | It was there, and let items overtake after a plain cut. |
| Voters ignore a link to a segment that they have long lacked | This would keep the row on time, and give up order in this case. But it is a new rule for batches, on which honest voters would differ whenever a hostile builder gave A to a few. Not built. |
| Link only where a quorum has vouched | The default answer would then promise no order, and more lost disks would bring the same case. |

## Once B is delivered alone, no rule keeps both promises

Take two runs, in which A lives for 60 s and B for 30. In each the relay and one honest builder fall silent after both answers, and the hostile builder passes on B alone.

1. The two stay away until B has expired.
2. They were only cut off, and return with A after the second block that owes B.

Both are within the fault model, and the builders that vote see the same in each until that second block. Inclusion in run 1 needs B in that block, so B is in it in run 2 as well.
When A then returns, a batch either includes A, which breaks order, or never does, which loses a `replicated` item that has time to live. This holds for any rule, format or evidence, since only the absent nodes and the hostile one have A's body.

Only an earlier refusal could rule those runs out: B must not exist until A is at an honest builder of every quorum that could vote. A's vouchers and that quorum must then share more than the hostile third, so `replicated` would take a quorum always.
That gives up the promise that over a third suffice. And it still fails if those builders lose their disks, which the fault model allows of all but one honest disk.

**What the second option would buy.** The hostile builder can make B expire in any case, by keeping it back. So the rule saves no item from an attacker. It gives the attacker a new power instead: to put B before A, whenever a relay and one builder are cut off for as long as voters wait.
To meet the two blocks that wait must be about six ticks, which [an ordinary backlog](bug-15-a-backlog-is-no-flood.md) outlasts, so order would also break with no attacker. And a relay that gave each proposer its own version of B could fail its rounds, since the voters would not have waited.
Today B's client is told the truth, that B has expired, and can send it again. With the rule, a ledger would execute B before A and nobody would be told. So it is still not built.

**Tests.** `TestADeliveredItemWaitsForNoSegmentThatEveryHonestBuilderLacks` is run 1, and is expected to fail. `TestOrderHoldsIfTheEarlierItemReturnsAfterBlocksThatOwedTheLater` begins alike, and then the relay returns. It passes.

## An independent test of that argument

This is by reasoning; nothing was built. **The two runs stand.** Both are within the fault model, no voter can tell them apart, and to bar A once B is in would only move the loss to A.
The tests wipe the honest builder where the argument cuts it off, which changes nothing for the voters.

**But it is not true that only a quorum could rule the runs out, whatever the format.** They assume that B can be delivered without A, and that B need not outlive A.

| way out | why it is no cure |
| --- | --- |
| B's segment repeats A's items until a batch has them. Segments travel whole, so whoever has B has A. | Each item would be sent again in every tick until its batch, and in a halt the relay's segments would soon be full. |
| A builder counts B as covered only once it holds all that B waits for, as it already does for vouchers. | The row on time would be true, since B would not count as delivered. B would expire all the same. |
| A relay refuses B unless it outlives A by two blocks. | Clients with equal lifetimes could send only once in two blocks. |

None saves B from a hostile builder that keeps both items back. **Verdict:** the wording of both promises could be kept, but no fix keeps both the order and the item. The bug rightly stays open, and listed.

## An attempt: B repeats A

The first of those ways was built, since it alone could save the item. A new segment repeated the live items of each followed segment that lacked a quorum's vouchers, and linked to what those waited for, in place of them. Beyond 64 such items it linked as before.

In `TestADeliveredItemWaitsForNoSegmentThatEveryHonestBuilderLacks` B was then included, and the relay's tests of order passed.

| simulated, one run each | without | with repeats |
| --- | --- | --- |
| `inclusion`: what the worst relay sends | 3.4 MB/s | 5.3 MB/s |
| 64 relays at 94% of the rating, with two builders of four paused for 20 s: items refused | none | 1,810 of 15,044, as `pool_full` |

**It was not kept.** While no quorum vouches, each segment repeats all the earlier ones, so the pools fill in the very halt that needs their room. And after some seconds of such a halt every relay is past the limit, and links again.
A busy relay is past it at once. So the bug stays wherever builders are away for long, and a higher limit only fills the pools sooner. A hostile builder could still keep both items back.

The other two ways were not built. One changes only a word, and the other refuses nearly every item of a steady client.

**Verdict** of [an independent test](../reviews/review-of-appeals-and-retired-keys.md), by reasoning. The two runs stand, and the attempt was a real one. Its limit of 64 items is not what defeats it: B's segment must hold all that B waits for, which grows without bound in a halt. So repeats end in refusals or in links.

## It needs no hostile node

After a cut, a builder fetches each relay's backlog from the oldest segment, but its fresh segments first, as promise 3 demands. So for a moment it has B and lacks A.
In [a simulated run](../results/bug-560-holders-go-as-a-cut-heals.toml), three relays and two builders of four are cut off for 20 s. Just after the cut heals, those relays die and those builders lose their disks. Every item lives for 40 s.

| from the healing to the deaths, ms | 50 | 100 | 150 | 200 | 250 to 400 | 500 |
| --- | --- | --- | --- | --- | --- | --- |
| items that expired, of 15,044 | 6,077 | 5,968 | 3,811 | 424 | 12 | 0 |
| of those, `replicated` and held by two honest proposers | 0 | 11 | 124 | 64 | 0 | 0 |

The second row is this bug. With `unordered = true` and 150 ms that row is 0, and 3,543 expire, so links cost 268 items. The other items had reached no builder that kept its disk.
The window is only as long as the backlog's transfer, and any change to a message moves it. So the scenario carries no mark, and the test in virtual time stays the bug's.

## What a cure must do

A halt may begin after any block. So if B ever waits through two honest blocks, it can expire after them, however long it lives. That rules out every design that only ends the wait in time:
a link that ends just before A's expiry, a last call that bars A, or a longer life for B. Three kinds of design are left.

| design | price |
| --- | --- |
| B never waits. | The order. |
| B is not accepted while it might have to wait. | Refusals: the first attempt below. |
| B is never delivered without A. | The repeats above, or the second attempt below. |

The relay's own copy of A is no way out. It offers A for as long as it runs, and the bug needs it to be away. Nor are the builders that vouched for B. Each honest one has A too, so the bug needs those to be away or wiped as well.

## Two more attempts

**Refuse what would wait** ([the patch](../results/bug-560-refuse-what-would-wait.patch)). A relay refuses an item that would not outlive, by two blocks, each linked segment that lacks a quorum's vouchers.
This is the mildest form, and no whole cure: a quorum's disks can be lost too, and a halt can still follow.

**Cover only what is whole** ([the patch](../results/bug-560-covered-only-whole.patch)). A builder calls B covered, to subscribers and in stories, only once it holds all that B waits for.

| simulated, one run each | unchanged | refuse | cover whole |
| --- | --- | --- | --- |
| the run above at 150 ms: accepted | 15,044 | 3,619 | 15,044 |
| expired | 3,811 | 0 | **3,811** |
| `replicated`, and expired after two honest blocks | 124 | 0 | 0 |
| `inclusion`, which is healthy: refused of 30,159 | 0 | **14,497** | 0 |
| `busy-side-of-a-cut`: refused of 25,027 | 0 | **21,069** | 0 |
| `a-backlog-is-late-after-a-long-cut`: the wait's p99, in ticks | 2.04 | 1.95, of the 3% that were accepted | 2.04 |

**Neither was kept.** The first refuses half of a healthy load, and leaves each side of a cut far below its 90%. A patch that let items wait for a quorum's vouchers might mend the healthy case, but not the cut, where no quorum comes.

The second was expected to make new items late behind a backlog, and in these runs it did not. It ends the audit's verdict, and **saves no item:** exactly as many expire, and they only no longer count as delivered.
A builder would also deny holding a body that it holds, and three tests of the relay fail when they ask it for B. To call that a fix would change a word and hide the loss.

So the order is kept, and the bug stays open and listed.
