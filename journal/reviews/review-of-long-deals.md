# A review of the tests that the fixes of bugs 2165 to 2169 changed

The tests were read after [the change to long deals](../long-deals.md), and compared with f4aad09f. No mutation of the code was run against them.

**TestABuilderDealsWhatItStoppedTooSoonToDeal is less strict in one respect.** It now sorts the dealt heights before it compares them, so it no longer requires that the lower batch is dealt before the higher one. It still fails if a batch is left out, if one is dealt twice, if a needless one is dealt, or if the count of dealt batches does not reach the tip. The fix of bug 2169 deals several batches at once, so the old order can't hold, and the change is needed. The order that `final` depends on is that of counting, and TestNoBatchCountsAsDealtWhileAnEarlierOneWaits, which is unchanged, still checks it.

**TestAHostileDealerCostsARelayABoundedDiskAndLine has the same assertions, and is less strict about the product.** Before, it set only the limiter's rate, and so it tested the burst that the vault had chosen. Now it puts in a limiter of its own, with the old rate and the old burst. It still shows that a shelf charges its limiter across new streams, and that its disk is bounded. It would no longer fail if the vault chose a burst that is far too large. TestARelayTakesPiecesAsFastAsTheRatingMakesThem now requires the old burst at full size, which makes up for that in a network of 4,000 relays. In a small network the burst has really grown, to a relay's share of the longest backlog. TestARelaysLimitsHoldUpNoBacklog bounds that burst from below, and none of these three tests bounds it from above.

**piecesConn is as strict as before.** The header has grown from 15 to 19 bytes, and the helper follows that. It still takes a request for a withdrawal if it is wanted and carries no piece. It ignores the new offset, which is right, since a withdrawal that goes on from an offset is blocked too. As before, it knows a header only by the length of a write, so it would pass everything in silence if the header's size changed again.

**discardPieces is as strict as before.** Its header only gains the new field. It still claims every piece that it is sent, and has none when it is asked. It answers the new question about a broken piece's start with nothing, so it is always sent whole pieces. It also acknowledges an amendment that it is shown, which changes nothing for the tests that use it.

The other changes to existing tests are mechanical or stricter. `exchangeTime` became `patience`, and both are 5 s. TestNewRelaysJoinThroughARelayThoughNoDealCanDoWithoutThem was split into helpers, and has the same steps and interval.

## What was done

- TestARelaysLimitsHoldUpNoBacklog now bounds the burst from above too, by the bytes of the longest backlog.
- piecesConn is unchanged. By reading, a header of another size would not go unseen: deals would get through, and TestABatchIsNotFinalUntilRelaysCanRebuildIt would fail.
- The order of deals needs no test, since only the order of counting is promised.
