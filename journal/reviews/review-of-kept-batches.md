# Review of the tests of kept batches, and of the judging of recoveries

All of this is by reading.

## Existing tests

- `validator/loss_test.go` (44e730fe) is as strict as before. Its stand-in builders only answer one more service.
- `TestADiskThatHangsOverADamagedFileHoldsUpNoQuestion` is as strict as before. The disk now hangs on the rename that has replaced the deletion.
- `TestANewBuilderCountsTheBatchesThatItHasYetToFetch` and `TestABuilderThatHasYetToCatchUpCountsEveryBatchThatItHasHeardOf` expect the same numbers, and are as strict as before. They use one folder for batches and notices, so they say nothing of a missing notice, and would not notice if `Missing` looked only at the notices.
- `TestAReviewHoldsLittleOfASoundFile` is as strict as before. It calls the moved function with the same bound.
- `TestAReadErrorThatPassesLosesNoHead` is as strict as before. Its fault now follows the page to its new name, and its assertions are unchanged.
- `TestATransferEndsOnlyWhenItsBytesStopAndNoSlowUpstreamHoldsItUp` (5ebd37f7) is as strict as before. Only its helper's arguments changed.
- b1fb62b4 and b925d80d changed no existing test. The other test files of these commits only gain tests.
- `TestTheBacklogIsFinalWithin45Seconds` (d8819c4d) is stricter. A relay that is killed for good used to end the judging, and now the late backlog is a violation. The old expectation is kept for a kill that is undone, and for the item's own relay, and both of those passed before too.

## `internal/lab/audit/recovery.go` (d8819c4d)

It is stricter in the four ways that it means to be. It judges a recovery after earlier lost disks once the chain has gone on, with exactly a third of the relays away, and past a kill or cut that is never undone. It also owes the `replicated` items of a relay that stays away. No constant has moved, and the new list of covered faults leaves out the same five kinds as the old one.

It is not as strict as before in every case. It is looser in three narrow ones:

- A respite now runs on past a kill that is never undone, but `unjudged` still drops the whole respite if any later moment has no main side. Nodes that turn hostile are no fault, and so end no respite. With four builders, suppose that a pause ends, one builder is later killed for good, and another later turns hostile. The time up to the kill was judged before, and now none of it is. The respite should end at the first moment with no main side.
- `backlogAt` now looks at who is on the main side 45 s after the fault's end, and not at the end itself. If a relay is killed or cut off for good at exactly 45 s, its `logged` items were owed before and are not now.
- The extra time for a capped line goes by the backlog's size, which now includes the `replicated` items of absent relays. So that allowance can be a little longer for every item.

Three gaps remain, none of them new:

- A `logged` item of a relay that dies for good within the 45 s is not owed, even if the builders already held it.
- A later fault that will be undone still ends the judging, however small it is.
- A network with more than a third of its relays away is not judged, though batches become final until 45% are.

## What the new tests leave out

- `TestGivingUpOnRelaysIsNoWordForALaunch` has only builders with no batch. With any batch, silent relays that were given up still vouch (bug 2350).
- `TestOnlyABuilderThatKeepsAsManyBatchesAnswersForOneThatLeaves` takes an empty `outkept_by` as safe, though a builder also says that when it has not heard from the leaver (bug 2351).
- No test of the follower's stream has a source that sends bytes and no frame while another upstream is sound (bug 2353).

## What was done about it

A respite now ends at the first moment with no main side, and a relay that leaves at exactly 45 s owes its items. Bugs 2350 and 2353 are fixed, and bug 2351 is open.
