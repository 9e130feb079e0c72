# Bug 152: builders announced expired items as covered

**Found by** the keeper of the list of promises, in `relay-long-away`, `relays-forget` and `churn-no-chain`.

**How it showed.** `covered` events named items up to 165 s after their expiries, and a builder that had just started said `covered` of them. None was sealed.

**Cause.** No clock takes an item off a relay's disk, so one that returns offers what has expired. A builder announced all of each segment that a proof opened.

**Fix.** An event leaves out what has expired by its own time. If that clock is then set back, the segments whose items come to life are announced again. A builder whose clock is unconfirmed says 503 of an item that has expired by it.

**Tests.** `TestNoItemIsAnnouncedWhileItIsExpired` and a new assertion in `TestNoEvidenceIsServedThatTheCutoffHasPassed` fail without it. Both judges of the outside check now compare each announced item's expiry with its event's time.

**Cost.** A segment's digest can't be worked out from an event that has left an item out.

**Attacked** by a tester who did not write it. On real processes, in a halt, a relay came back with expired items while a builder started with its clock 25 or 60 s ahead or behind. In that run and over 30 others no `covered` event named an expired item, and in that one the outside check's judge missed no announcement.
