# Bug 490: over a third of the builders could choose a fate (closed)

**Found** by [a review](../reviews/second-review-of-fates-and-order.md).

**Cause.** Honest builders differ while an item moves on, so a relay took any fate that is not final from over a third of them. But the fault model lets former and hostile builders together be anything short of a quorum.

**First fix.** Builders that say `final` made up no quorum for `unseen` or `pruned`. We left a false `pending`, and thought it the only case.
A table of every lie beside every truth then had 34 answers of 64 that rested on the liars. Among them were `pruned` while every batch is kept, and `pending` with an invented expiry.

| option | verdict |
| --- | --- |
| Count `final` towards `pending` only just above the relay's own witnessed batch | Liars that isolate a relay choose that batch. |
| The same, only for the newest batch that the honest speaker has witnessed | In a halt, that stays the newest. |
| **Every fate is a quorum's very word** | Chosen. It deletes the rules that turned `final` into `pending`, and `never` into `unseen`. |

One mixed answer stays, since an item can be stuck at some builders for its whole life. It is `unseen` if a quorum say that no batch has the item, and over a third that they lack it. That asks only for the same bytes again.

**Cost.** While builders differ about a batch being witnessed, the relay asks again, and says 503 if that lasts 2 s. An item that between a third and two thirds of them hold is `unseen`, where it was `pending`, except at its own relay.

**Test.** `TestLiarsShortOfAQuorumChooseNoFate`.

## Two leads beside it

- A relay that had said `never` for a misstated expiry said so again once the item was included and pruned, since `pruned` echoes that expiry. It now repeats `never` only in place of `unseen` (`TestAnOldNeverForAWrongExpiryIsNotRepeatedOnceTheItemIsPruned`).
- A builder that knew of no witnessed batch counts the owed fates back from time 0. We feared that it would call an item `unseen` while it fetched the item's batch. But times are signed, so every fate is then owed, and it tells nothing (`TestABuilderThatKnowsOfNoWitnessedBatchDeniesNoItemOfABatchThatItLacks`).
