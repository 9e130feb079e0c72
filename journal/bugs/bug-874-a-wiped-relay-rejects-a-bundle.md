# Bug 874: a relay on an empty disk rejected a valid bundle as too large (closed)

**Found by** an independent check of clients' records, on real processes.

**How it showed.** After a raise from a rating under 200, a wiped relay said 413 to a bundle that it had called `replicated`.

**Cause.** It judged the size by the rating that it knew, before it had caught up.

**Fix.** A relay that is not ready says so, unless no raise could allow the bundle. A ready relay can still say 413 in the tick before it hears of a raise.

**Cost.** None.

**Test.** `TestARelayThatMayHaveMissedARaiseCallsNoBundleTooLarge`.
