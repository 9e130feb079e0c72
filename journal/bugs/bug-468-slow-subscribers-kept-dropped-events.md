# Bug 468: slow subscribers kept what the feed had dropped (closed)

**Found** by [a review](../reviews/review-of-fates-and-order.md).

**Cause.** A reader holds 256 KiB of events, and one more of up to about 4 MiB, for as long as it reads 64 KiB in every 20 s. That was sized for 64 streams. With 1,024 it comes to 0.3 GB at the least, and 2 GB where a gateway's segments have 1.7 MB (calculated).

**Fix.** From its next write, a reader's dropped events count among the 64 MiB of downloads. A reader that is cut off for that resumes, and is told of the gap. One that reads nothing holds its events for 20 s at most, as before.

**Test.** `TestSlowSubscribersKeepABoundedPartOfWhatTheFeedHasDropped`. Without the fix, six readers kept 111 MB of its very large events.
