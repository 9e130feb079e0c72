# Bug 2165: a large batch's pieces timed out together, and began again

**Found by** two independent tests, on real processes.

**How it showed.** After a halt the backlog went into one batch. With builders that send 25 Mbit/s, nothing was ever final again, and each builder filled its line with the same pieces. At 100 Mbit/s, `final` stood for 150 s.
With two relays and no caps, a backlog of 295,000 items took 38 s from decided to final.

**Cause.** Each piece had 5 s, however well it was moving. All shared the line, so all failed, and the next try sent them all from their start. Withdrawals had the same 5 s, and a builder's replies 10 s.
And a relay took only 64 MB from a dealer before it held that dealer to twice the rating.

**Fix.** [A transfer ends only when its bytes stop](../long-deals.md), and goes on from where it broke off. The half of the pieces that a deal needs go first. A relay takes its share of the longest possible backlog with no pause.

| real processes, on four cores, with f4aad09f's blocks and admission | before | after |
| --- | --- | --- |
| 8 relays, 25 Mbit/s, a halt of 40 s: until a new item is final | never | 10 s |
| 16 relays, 100 Mbit/s, a halt of 55 s: until the backlog is final | about 150 s | 14 s |
| 16 relays, 25 Mbit/s, a halt of 100 s | not in 300 s | 52 and 74 s, under a load that takes three quarters of the line |

**Cost.** Frames have four more bytes, and the first large piece on a stream waits for one more round trip. A relay may hold 8 MB more in memory for each dealer, for a minute.
Where relays are few, a hostile builder can send a relay more before it is slowed: 150 s of the rating. At full size that is 64 MB, as it was. The decision's page has the rest.

**Tests.** Those of `deposit/line_test.go`, above all `TestTheLargestBatchIsDealtOverAThinLineInTheTimeOfItsBytes`, `TestStreamsThatKeepBreakingCarryNoByteTwice` and `TestARelaysLimitsHoldUpNoBacklog`; and `TestALargeReplyTakesAsLongAsAThinLineNeeds`.
