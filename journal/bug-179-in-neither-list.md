# Bug 179: an item that expired while its block was being decided was in neither list

**Found by** the keeper of the list of promises, with a checker of their own. The saved judge excuses an item that has expired.

**How it showed.** Under kills and cuts, an account's pool and then its included items both lacked an item, for up to 6 s. It was then included.

**Cause.** The pool goes by the builder's clock, and a block by its date, which is earlier.

**Fix.** An account's pool is 503 while a block that the builder has vetted, and that is not decided, has an expired item of that account.

**Test.** `TestAnAccountsListsMissNoItemThatExpiresWhileItsBlockIsDecided`, in `internal/node`, fails without it.

**Cost.** The last page of an account's pool looks through those blocks. In a halt it stays 503 for such an account.

**Still open.** A builder that the block has not yet reached can't know of it: `TestNorDoThoseOfABuilderThatTheBlockHasNotReached`.

**Left to try.** A builder could keep expired items until a batch's date has passed them, and say 503 for their accounts meanwhile. That is up to a block interval for each expiry, and all of a halt. It was not built.
