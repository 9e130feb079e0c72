# Bug 1480: watchers of quiet accounts starved every other subscriber (closed)

**What happened.** At 10,000 items a second, 400 streams each filtered on an account that nobody paid. One full subscriber beside them got 0.4 of its 3.0 MB/s,
9.6 s late at the median, while the builder used 0.22 of a core. That was on real processes, at 5d0383a8. Nothing was lost, and no answer was wrong.

**Why.** Each subscriber scanned each event, and was charged an eighth of the event's bytes from the budget that all subscribers share.

**The fix.** The first reader who needs it indexes an event by account, and a filter on accounts pays for its lookups and its matches. The same run then gave the subscriber all 3.0 MB/s,
0.01 s late at p99, on 0.15 of a core. `TestAWatcherOfAQuietAccountTakesNothingFromOtherSubscribers` guards it. Filters on fees, kinds and payloads alone still scan, and pay for that.
[The followers' entry](../followers.md) has the designs that lost.
