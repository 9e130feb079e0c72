# Bug 179: an item that expired while its block was being decided was in neither list

**Found by** the keeper of the list of promises, with a checker of their own. The saved judge excuses an item that has expired.

**How it showed.** Under kills and cuts, an account's pool and then its included items both lacked an item, for up to 6 s. It was then included.

**Cause.** The pool goes by the builder's clock, and a block by its date, which is earlier.

**Fix.** An account's pool is 503 while a block that the builder has vetted, and that is not decided, has an expired item of that account.

**Test.** `TestAnAccountsListsMissNoItemThatExpiresWhileItsBlockIsDecided`, in `internal/node`, fails without it.

**Cost.** The last page of an account's pool looks through those blocks. In a halt it stays 503 for such an account.

**Attacked** by a tester who did not write it. On real processes two builders of four were paused for 5 s just as a block was locked, six times a run. Before the fix, items were in neither list in every halt, for 1 to 4 s; after it, in one halt of each of two runs, for up to 0.2 s just after the halt, which was not traced. In a calm run the new 503 never came.

## At a builder that the block has not reached

**Cause.** Such a builder can't know what the block has. It does know which expiries the chain has closed.

**Fix.** A builder keeps the segments that expire until it has applied a batch that closes their expiries. An account's pool is 503 while one of its items has expired, and is neither included nor closed.
It keeps what the rating brings in two block intervals and two ticks. If it has had no room, or has not been ready, it may lack such items. Then every account's pool is 503, until a batch is dated that late.

**Tests.** `TestNorDoThoseOfABuilderThatTheBlockHasNotReached` was expected to fail, and passes. `expired_test.go`, in `internal/protocol/builder`, has the restart and the bound.
On real processes, with items that lived under 6 s, two builders of four were paused four times and three were slowed four times. Before the fix one item was in neither list and then included; after it none was. That was one run of each.

**Cost.** An account's pool is 503 for up to a block interval after one of its items expires, and every account's for as long after a builder becomes ready. In a halt or a [leap](../../docs/protocol/chain.md#leaps) that lasts as long as those do.
In that run's faults 533 answers of 3,477 were this 503, and 6 of 3,390 before. In its calm 12 s none was. The pool as a whole is given as before.

**Attacked** by a tester who did not write it. On real processes, items that lived 3 to 5 s were sent for 110 s while builders were slowed, paused, cut off and killed, and an account's pool was read in pages before its included items. Before the fix 30 of 887 included items were in neither list at some time, and after it none of 883: one run each. The pool was 503 in 42% of the answers, and 31% before; in a calm run with short-lived items it never was.
