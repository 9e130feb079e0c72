# Bug 1692: a follower's stream could omit a gap

**Found by** the play `network` of `conformance/followers.py`, once. As its upstream's full disk ended, a follower streamed two final batches with 40 items each that it had not announced, and no `gap`. No fate or height was wrong.

**Causes,** both by reading. Either fits the play, and we can't tell which it met.

- A follower took an item to be announced if its pool had it. But the stream names no item that has expired by the time that it is covered, and a follower that is behind gets such items.
- Segments entered the pool before they were announced, so a batch could be told between the two.

**Fix.** The pool notes when each segment was covered. The herald adds and announces under its lock.

**Tests.** `TestAnItemThatCameTooLateToBeNamedMakesAGap` and `TestABatchIsNotToldBeforeTheItemsThatItFoundInThePool`.
