# Bug 790: a relay rejected a resend of its own living item, whose batch was lost (fixed)

**Found by** an independent inventory of the known bugs, in one of three runs of `conformance/run only-tags-are-left`.

**How it showed.** A relay that had kept its disk gave 422 to a copy of an item that it had told as `replicated`, and that had not expired.

**Cause.** A relay lets go of an item that a lost batch's notice settles, and its story is then `undecided`. Only items that the relay carries, or knows to be included, were spared the rules for new items.
So in the item's last six ticks a copy got `expires_too_soon`. The same held of any other item that the relay had let go, such as a `lost` one.

**Fix.** A living item that has a story at the relay is never rejected as expiring too soon. It gets 503 `not_ready`, which tells the client to ask by ID and to sign no other (`ingress/lifetime.go`).

**Test.** `TestARelayRejectsNoLivingItemThatItHasAcceptedThoughItsBatchIsLost` failed before, in virtual time. The script meets the case only by chance, and its record was not at hand, so the cause is that of the test.

**Cost.** A client that retries the 503 goes on for up to six ticks.
