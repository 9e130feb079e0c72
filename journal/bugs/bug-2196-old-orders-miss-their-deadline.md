# Bug 2196: a cold wallet's orders miss their deadline (open)

**Found by** an independent test, on real processes.

**How it shows.** Of 1,000 orders of seven days that were handed in 136 s before their deadline, none was paid. At the service, 1,000 old orders kept a fresh one pending for over 90 s.

**Cause.** Each order asks about each of its steps, up to 6,048, and all orders take turns in one queue.

**Left to try.** Ask a node once for the sender's included items over the term. Until then, let one order finish before the next begins.

**Test.** `TestTwoMinutesBeforeTheirDeadlineAreEnoughForOrdersOfAWeekAgo`. Its node answers only questions about fates, so the first cure must teach it lists.
