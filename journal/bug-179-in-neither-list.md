# Bug 179: an item that expired while its block was being decided was in neither list

**Found by** the keeper of the list of promises, with a checker of their own. The saved judge excuses an item that has expired.

**How it showed.** Under kills and cuts, an account's pool and then its included items both lacked an item, for up to 6 s. It was then included.

**Cause.** The pool goes by the builder's clock, and a block by its date, which is earlier.

**Fix.** An account's pool is 503 while a block that the builder has vetted, and that is not decided, has an expired item of that account.

**Test.** `TestAnAccountsListsMissNoItemThatExpiresWhileItsBlockIsDecided`, in `internal/node`, fails without it.

**Cost.** The last page of an account's pool looks through those blocks. In a halt it stays 503 for such an account.

**Still open.** A builder that the block has not yet reached can't know of it: `TestNorDoThoseOfABuilderThatTheBlockHasNotReached`.

**Attacked** by a tester who did not write it. On real processes two builders of four were paused for 5 s just as a block was locked, six times a run. Before the fix, items were in neither list in every halt, for 1 to 4 s; after it, in one halt of each of two runs, for up to 0.2 s just after the halt, which was not traced. In a calm run the new 503 never came.

**Left to try.** A builder could keep expired items until a batch's date has passed them, and say 503 for their accounts meanwhile. That is up to a block interval for each expiry, and all of a halt. It was not built.
