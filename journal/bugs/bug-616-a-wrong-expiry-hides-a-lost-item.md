# Bug 616: a wrong expiry hid an item of a lost batch (closed)

**Found by** the outside check, in `only-tags-are-left`. Only the documents were changed then. An independent inventory of the bugs showed it again: 3 answers `never` and 9 `unseen`, all for an expiry that was 70 s too late.

**Cause.** `Survey` says that a stated expiry never narrows the search. But `judgeMissing` left out the tags of the batches that the builder lacks if the stated expiry was later than any of theirs, or was not given.

**Fix.** A builder that has the notice just below its run of batches looks through the tags for every item that it can't find. It goes down as far as fates are owed, and at least two horizons below the run.
A matching tag gives no answer while the fate is owed, and `pruned` after that. An item with no matching tag gets `never` or `unseen`, as before.

A pruned batch leaves no tags, so there only the item's bytes can prove its expiry. The wallets ask with those.

**Cost.** While a batch is lost and its notice is kept, each search that misses an item reads those notices. Searches with a true expiry of that time did so already.

**Test.** `TestAWrongExpiryHidesNoItemOfALostBatch`.

**Attacked.** On real processes the first case still failed after this fix: see [bug 768](bug-768-a-wrong-expiry-still-hid-an-item.md).
