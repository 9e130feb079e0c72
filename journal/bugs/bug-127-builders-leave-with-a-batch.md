# Bug 127: builders that left together took final batches with them

**Found by** a tester of the operator's tools.

**How it showed.** One request removed three builders of four. The fourth was killed just after it had passed that on, and came back in a few seconds. It declared the last two batches lost, though the three still ran and had them: three runs of four.

**Cause.** The three were a quorum, and decided the amendment's block and the next by themselves. A node that hears of those blocks refuses the old keys, so nobody could fetch the batches.

**Fix.** An amendment may vacate only so many builders' seats that every quorum has an honest builder that stays. That is one of four, and 13 of 40. Seats that change keys are not counted, since their folders go to the next key.

**Test.** `TestEveryQuorumThatDecidesARemovalHasAnHonestBuilderThatStays`, in `internal/format/roster`, fails without it.

The first case is now refused as it is drafted.

**Cost.** A larger removal takes several requests, and the refusal says so.

**Attacked** by a tester who did not write it, on real processes. The first case is refused. Three requests of one builder each were then posted at once, and the fourth builder was killed. Two were granted, the chain waited for it, and no batch was lost, in two runs.
