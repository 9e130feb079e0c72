# Bug 866: a relay with a fast clock signed its leave while its items lived (closed)

**Found by** an independent test of the core, on real processes.

**How it showed.** Two relays were cut off, and restarted 70 s fast. One said at once that it had handed on, and its five `logged` items ended as `never`.

**Cause.** An item counted as expired by a clock that one peer had confirmed.

**Fix.** Unless its story is final, a quorum of the builders must bear the clock out.

**Cost.** A relay that is cut off hands nothing on, even once its items have expired.

**Test.** `TestAFastClockHandsNothingOn`.
