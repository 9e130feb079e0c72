# Bug 97: a replaced batch could end a story wrongly

**Found by** people who tried to break the fixes of the first 89.

**How it showed.** Builders lost their disks and replaced a batch that was not yet witnessed, and a hostile one kept the first. Minutes later it answered a restarted relay from that. The relay said `included`, finally, of an item that was in no batch of the chain.
If the first batch was also dated later than the one that replaced it, the relay could say `expired` of an included item.

**Cause.** A relay keeps 130 s of notices. It believed an older head by its commit, if its time fitted those around it, and a replaced batch has both.

**Fix.** A head ends a story only if it leads by hashes to one that is witnessed. The relay says in each inquiry how far down it knows them, and the builder sends the heads from there, 256 at a time. The relay keeps their hashes, so it pays for each once.
That also serves for heads that former builders signed, and replaces the trail that those had.

**Tests.** `TestNoBuilderEndsAStoryByABatchThatWasReplaced`, which failed in both ways before, `TestNoTrailLeadsToABatchThatWasReplaced` and `TestAStoryEndsByABatchThatIsSeveralTrailsAway`.

**Cost.** A relay that has been away for over 130 s gets 232 bytes for each older block that it must pass, and the builder reads that block's notice. It keeps up to 8,192 hashes. A relay that had not seen a batch witnessed before a later notice was lost can't end a story by it.

**Not chosen.** A head that commits to all before it would make the evidence shorter. But a builder that joins, or skips a lost batch, would need a snapshot to draft one.

**Attacked.** Someone who did not write it read each way in which a story ends, and how hashes enter the lineage, and ran the tests. No way round it was found. It is as sound as the relay's word of what is witnessed, which [bug 45](bug-45-final-before-witnessed.md) limits.
