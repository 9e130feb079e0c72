# Bug 189: builders that were still fetching batches denied their items

**Found by** the developer who mended [bug 142](bug-142-forgotten-before-it-ended.md), and a tester who attacked that, both by reading.

**How it would show.** Batches are witnessed over 13 minutes late, and a relay and a third of the builders then lose their disks. The relay says 404 of an item that was told final just before.

**Cause.** A builder denied an item once it had the batches of the last 790 s, though it was fetching older ones that are [still owed](bug-172-a-new-builder-skips-late-batches.md).

**Fix.** While it fetches, it denies no item whose expiry the asker doesn't know, unless it has all that it has not long served.

**Test.** `TestAnUndatedSearchDeniesNothingWhileOlderBatchesAreBeingFetched` fails without it.

**Cost.** A relay that has lately started says 503 in place of 404, until over a third of the builders have their whole history.
