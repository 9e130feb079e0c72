# Bug 476: a relay that is asked for many old stories at once says 503 to some (open)

**Found** by [the outside check](../reviews/review-from-outside-of-fates.md). Nothing had failed for 40 s, and a relay that had lost its disk was asked for 32 stories at a time. It said `not_ready` to 13.

**Cause,** from reading the code. A relay with no story has a builder search, about once a tick. The answer has a commit for each batch that it names, and ends at 256 KiB. So items of many batches take more searches than a client waits for.

**It costs only time.** Of 65 items in 65 batches, 31 were a 503 at the first try, 4 at the second, and none at the third. It is not new: with one load, on the same busy cores, 99d8466 left 19 untold and this version 7, or 27 while it was also asked for fates and evidence.

**What to do.** `POST /v1/fates` takes the builders' word and needs no commits, so use that for many items. Stories could be told in the same way.

**Expected failure:** `conformance/run old-stories-at-once`.
