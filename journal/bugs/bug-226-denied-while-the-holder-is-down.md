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

**Attacked** by a tester who did not write it. With batches witnessed over 12 minutes late, and three builders that had lost their old files and their note of what was served, all said 503 while the holder was down, and `included` 6 s after its start, in one trial. If they kept that note they outvoted the holder, and a builder and the relay said 404 of final items even once it was back, in 2 trials of 2. A build in which a builder that lacks what it owes says that it is unsure gave no wrong answer in 2 trials.

**That tester's case is mended too.** Three builders lost their old batches but kept their notes, so each named its lowest file as if it were sure, and they outvoted the holder: 404 of final items, in 2 trials of 2.
A builder is now unsure whenever it lacks a batch that it has not long served. The case then gave 503 and later `included`, in 2 trials. `TestBuildersThatHaveLostOldBatchesDoNotOutvoteTheOneThatOwesThem` fails without it.
