# Review of the changes for recovery

Are the changed tests as strict as before? This review compares 4bccbc04 with f4aad09f, for the tests of internal/machine, internal/mempool, comet, internal/format/chain, genesis and internal/finality/status, and for the scenarios and marks.
The verdicts come from reading the differences. Only the counts of accepted items were measured.

No test file or scenario in those places was deleted. `.ci/known-bugs` and `conformance/known.py` are unchanged. No scenario's load, fault, limit or mark changed.

## Less strict, or strict about something else

- **Five stage tests now set `AcceptsBehind`:** `TestBuildersSettleOnTheirFeeds`, `TestAThirdOfTheBuildersMakeReplicatedOnlyWhatExpiresBeforeAnyCanHaveLeft`, and the helpers `restartedInAShard`, `removalUnderLoad` and `uncoveredAfter`.
  Their assertions and backlogs are as before. But each now runs only with a switch that no real node has, and unlike the scenarios they have no second run without it.
  That matters for `removalUnderLoad` and `uncoveredAfter`, which check that a removed relay's items are taken by other relays. Real relays refuse those while they are behind, as the journal admits, and these tests can no longer see it. They are less strict about the shipped relay.
- **`TestNoNumberOfBuildersMakesAHaltOutlastADefaultLife`** lost its mark for bug 92. It now asserts the bound for every count from 4 to `MostBuilders`, which is stricter for those counts. It asserts nothing for 100 builders, the marked case, whose wait is no shorter.
  That case is now met by refusing items, which `TestRelaysTakeNoItemUntilTooManyBuildersAreFewEnough` checks. The test's name claims more than it shows.
- **`TestAReservedOrphanOutlastsItsGiversOtherBequests`** required the third rival to be forgotten. It now requires that of the first rival that was not announced, and fails if there is none.
  This follows the new rule that an announced orphan is kept. It is slightly looser, since it would pass with 239 of 240 rivals announced and kept. Its check on the reserved orphan is unchanged.
- **`BenchmarkAQuestionOfEveryTable`** was deleted. It asserted nothing. The new test in its place bounds the number of runs and checks every lookup, which is stricter, but nothing there times a lookup any more.

## As strict as before

- **Fourteen scenarios** gained only the comment that has CI play them again with `--accept-behind`. The step `old_backlogs` is in the gate, and uses the same marks. The plain runs have smaller backlogs, so only the pair is as strict as the old run.
  In `a-long-cut-looks-like-a-flood`, f4aad09f accepts 84,476 items, the new code 29,884, and the new code with the flag 84,476 again. The step finds its files by the comment's exact words, so rewording one would drop its second run in silence.
- **Five scenarios with a thin line for over 32 s have no second run, and need none.** `a-choked-relay-refuses`, `an-appeal-needs-more-time`, `a-line-too-thin-for-one-proof`, `a-thin-line-outlasts-short-lives` and `a-relay-on-a-thin-uplink` accept as many items as before.
- **`seed-1-a-slow-prover-among-many-builders`** has only a new comment.
- **`TestEverySegmentFitsABlockAfterAnyRaise`** uses `MostGranted`, which is the old `MostRating`, so it covers the same ratings.
- **`TestALagRefusesOnlyLivesThatItsDeliveryAndTwoBlocksWouldOutlast`** now pins the wait at exactly 14 s, and at 0 after the lag. The comparison with an item's life has moved to `judgeBacklog`, so this test no longer covers that one line.
- **`pass_test.go`** moved its loop, unchanged, into `wantNoRoundLost`. **`harness_test.go`** follows a new signature, and **`showColumn`** can now speak for any relay.
- **`custody_test.go`, `order_test.go` and `secured_test.go`** only gained tests. One of those is marked, for the open bug 2273.

## Gaps in the new tests

- The comet harness's `Aggregate` dates a block by `Lead` alone, and ignores `PerItem`. So no test of consensus sees the builder date a block by the measured cost of drafts, which was the cause of [bug 2320](../bugs/bug-2320-a-pause-in-a-draft.md).
- `a-large-bundle-never-fits` gives the small items lives of 20 or 110 s. With 4 s the bundle still expired: [bug 2321](../bugs/bug-2321-short-lives-keep-a-bundle-out.md).
- The backlog's test was eased after it was written: it assumes blocks of 240,000 items where it first had 100,000. It is new since f4aad09f, so nothing older was loosened.
