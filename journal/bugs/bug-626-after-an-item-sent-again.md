# Bug 626: `after=A` was refused just after A was told as replicated (closed)

**Found by** an independent record of what clients sent and got back, in 24 rounds of 24.

**How it showed.** A bundle had A again, beside a new item. Until that bundle was replicated, a submission after A got `out_of_order`.

**Cause.** A story names its item's newest segment, and the relay asked only whether later segments would wait for that one. An `undecided` story names none, so it was refused too.

**Fix.** A story also keeps the replicated segment that later ones wait for. That counts while the segment is live, or once the item is in a batch. A flag would not have done: a twin's rival can displace the segment, and the item then moves to a new one.

**Cost.** A segment's name in each story.

**Tests.** `TestAnItemThatComesAgainInABundleIsStillFollowed`, `TestAnUndecidedItemThatWasToldAsReplicatedStaysSoAndIsFollowed` and `TestASubmissionMayComeAfterAnUndecidedItemThatIsReplicated`.
