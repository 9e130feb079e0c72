# Bug 97: a replaced batch can end a story wrongly (open)

**How it shows.** Builders lose their disks and replace a batch that was not yet witnessed, and a hostile one keeps the first. Minutes later it answers a restarted relay from that. The relay says `included`, finally, of an item that is in no batch of the chain.
If the first batch was also dated later than the one that replaced it, which takes wrong clocks at a quorum of builders, the relay can say `expired` of an included item.

**Cause.** A relay keeps 130 s of notices. It believes an older head by its commit, if its time fits those around it, and a replaced batch has both. Verdicts were always believed so. Findings, which came with [bug 19](bug-19-expired-of-an-included-item.md), let a single replaced batch do it.

**Test.** `TestNoBuilderEndsAStoryByABatchThatWasReplaced` is expected to fail, in both ways.

**Not tried.** An old head should lead by hashes to one that is witnessed. A trail could do that, but it grows with the relay's absence, and a builder reads a whole notice for each of its heads. A head that commits to all those before it would keep the evidence short.
