# Bug 2166: retiring dead relays did not end a halt that had left a large batch

**Found by** an independent test, on real processes.

**How it showed.** Six relays of eight died, and a halt left a batch of 28 MB. The operator retired the six. The amendment was decided, and nothing was final again.

**Cause.** A builder cut the batch for the two relays that were left. Each refused so large a piece, since it still counted eight. It would hear of the amendment only once that batch was dealt.
By reading, a relay refused a new guest for the same reason. And a builder took back only as many parts as its present group needs.

**Fix.** A builder shows its unwitnessed amendments to a relay that has failed to keep a piece. The relay checks their commits, and goes by them only for what it takes from that builder, on that stream.
It neither follows them nor passes them on, so [the deal still comes before the notice](bug-905-final-though-never-dealt.md#the-deal-comes-before-the-notice). A withdrawal takes up to two of the largest batches' parts beyond its group's bound.

We did not let relays take the pieces of the smallest possible group at all times. Any hostile builder could then fill two of the largest batches' room on each of its relays.

**Cost.** One failed try, so about a second. A relay now listens to any builder's amendments, within that builder's rate.
By reading, one circle is left: a relay whose port is closed does not stand by for a new guest until it has heard of the amendment, which takes one of its own dealers.

**Test.** `TestARelayTakesTheLargestBatchForAGroupThatItHasNotHeardOf`. On real processes the amendment was then final after 3 s, with all 54,200 items.
