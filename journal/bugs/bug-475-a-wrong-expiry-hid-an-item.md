# Bug 475: a wrong expiry hid an item at a builder that was catching up (closed)

**Found** by [the outside check](../reviews/review-from-outside-of-fates.md), on real processes. A builder had lost its disk, and still lacked its oldest 19 batches.
It was asked about an item of batch 6, with an expiry 70 s too late, and said `never`.

**Cause.** A head bounds the expiries of all items below it. The stated expiry was above that bound, so the builder took the batches that it lacked for irrelevant.
That `never` was true of the stated expiry, but the API says that an item in a kept batch is told whatever expiry is stated. With an ID alone the answer was `unseen`, and a relay asks in that way before it serves evidence.

**Fix.** While a builder is fetching batches whose fates are still owed, it says nothing of an item that it can't find, unless it has the tags of them all. Searches with no expiry already did so.
The price is that a call with any such item is a 503 at that builder for longer, and that the builder counts as down for a relay's `never`.

**Test.** `TestAWrongExpiryHidesNoItemOfABatchThatIsBeingFetched` failed without the fix.
