# Bug 226: final items were denied while their only holder was down

**Found by** a tester who attacked the fix of [bug 189](bug-189-denied-while-still-fetching.md).

**How it showed.** Batches were witnessed 15 minutes late. A relay and three builders of four then lost their disks, and the fourth was killed while they fetched from it.
The relay said 404 of items that it had told as final under three minutes before, 89 times in 29 s. So did the wiped builders, while they counted a batch as missing.

**Cause.** A builder knew that it had not heard from everybody, but only its count of missing batches went by that.

- Its answers to relays went by the first failure of a pass. That was "a quorum lack it", which reads as "pruned".
- Its own API went by what it took to be owed. With the holder silent that was the other newcomers' word, which even replaced what the holder had said.

**Fix.** Until it has heard enough, a builder denies nothing that could be in a batch which it has not long served. An answer that too few have given never raises the lowest height that is owed.

**Tests.** `TestABuilderDeniesNoOlderBatchUntilItHasHeardWhatIsOwed` and `TestWhatIsOwedStaysSoWhenItsOnlyHolderGoesDown` fail without the fix.
On real processes, with the holder killed midway or down from the start, the relay and a wiped builder said 503 and never 404, in one trial each. The relay still said 503 some 10 s after the holder was started again, and the trials ended there.

**Cost.** No format has changed. A new or wiped builder that lacks older batches says 503 in place of 404 while another is down. Its own API does so only if too few of the rest can tell what is owed.
That ends when it has served its own batches for 11 minutes.
