# Review of claims, appeals and the proofs in calls

A model that wrote none of it tested the work on bugs 520, 118 and 943, and on [promise 4 for calls](../proofs-in-calls.md). The control is 5d0383a8.

## What broke

| what | how it was shown | now |
| --- | --- | --- |
| Relays that sign rivals cost every export its turn | Simulated: p99 of 3.46 ticks against the control's 1.77, and a bound of 3.5 | [2.59](../proofs-in-calls.md#getting-some-of-the-wait-back) |
| The cap of 32 s lost items on lines of 35 to 45 kbit/s | Simulated | [Mended](../bugs/bug-943-an-appeal-outlasts-the-thin-line.md#a-call-that-fills-its-line-goes-on), but not behind a proxy |
| A restart after a wipe, or a copied folder, gave a whole claim | In virtual time. The claim was shown, and no item's loss | [Mended](../bugs/bug-520-large-orphans-are-late.md) |

## What held

- **A relay's lives,** on real processes: 4 relays and 4 builders, with bundles of up to 400 items at one relay and of up to 3 at another. Both were killed, wiped twice and restored, beside a dead builder, a paused one and three halts.
  Each accepted item was included once, of 42,105. No request was `unconfirmed` outside a halt, and none was refused as busy. In the halt after a wipe, half of the large bundles' items were `unconfirmed`. The control had none in that halt, and a third or more in the other two.
  After the mending all of 45,135 were included once. One bundle of ten was then `unconfirmed` while a builder was paused, at the restored relay, which now has a young claim. That was not traced.
  The runs' twin never turned ready. The outside check's `bundles-at-twins`, `twins-beside-rivals` and `bundles-at-a-removed-relay` broke no promise, and only the last has a cut.
- **Folders** of 5d0383a8 and of format 2, each with 45 accepted items of which 35 were pending, opened on real processes. All were included once. Whether those checkpoints ended with a tick was not looked at: a unit test has that case.
- **A healthy network sends no bequest:** simulated with 240 relays and 20 builders, its only calls were the surveys.
- **`sharded-hostile-builders`** at a quarter of its size, cut at 30 s, passes: its p99 was 2.13, and is 2.01, against the control's 1.86. Neither heat was run at full size.
- **A lost export or patch loses no item,** by reading. An asker keeps a builder's announcement until it has the cell, and asks again, of all who have it. Patches from one builder wait while its backlog of bequests takes every turn.
- **Bug 118's refusal** was only read, and run in its own test.

## The losses that stay listed

Each is inside the fault model, and hostile nodes choose how long the item waits, so no life would save it.

| case | why no small change closes it |
| --- | --- |
| A wipe in the chain's first two minutes | The relay can't tell that from a late first start. A young claim at every launch would make all first bundles excess. |
| Three wipes in seven minutes | Any young claim adds up. With none, a wiped relay could say `replicated` of nothing in a halt. |
| A disk that lacks its last claims, and does not show it | Only a young claim at every start would do, which was tried. |
| A builder that too few honest ones inform | It would have to vouch for nothing after a restart in a halt. |
| `logged` items before the first appeal | Until then a censor looks like a slow builder. |

One listed case was none: a claim counts though its segment expired while the relay was down (`TestAClaimCountsThoughItsSegmentExpiredWhileTheRelayWasDown`).

## The changed tests

| test | verdict |
| --- | --- |
| `a-gateway-returns-among-hostile-builders` lost its mark | Stricter, but wrong: nothing had mended bug 941, and the scenario soon failed again. It has its old mark and caps. Of seeds 1 to 5, one fails with the control, and three did both before and after this review's changes. |
| `TestAnAppealThatRunsOutOfTime…` wanted 32 s for 120 | As strict. It now wants 64 s, and the test of stalls has the 32. |
| `TestInANewNetworkNoLivesOfATwin…`, marked 520 | A new excuse, for a case that is listed. It must fail. |
| The audit counts calls' proofs, and skips links that were never up | Stricter. Only calls make such links. |
