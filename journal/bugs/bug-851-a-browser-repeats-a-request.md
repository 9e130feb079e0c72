# Bug 851: the example page said that nothing was paid, of an included item (closed)

**Found by** an independent test of the clients, on real processes.

**How it showed.** Behind the shipped HAProxy file, a relay was killed between logging and answering, and the other relays refused. The page said "Nothing was paid", and the next click paid again.

**Cause.** HAProxy then closes the client's connection, and Chromium repeats the request within the same `fetch`. The page counted one submission, and took the second relay's refusal for its answer.

**Fix.** A page can't count its connections. So it forgets a payment only after a code which shows that no relay would take those bytes.

**Cost.** After `declined` or `fee_too_low`, the page signs that payment again only once the first has expired, or its user chooses to forget it.

**Test.** `TestAPageOnAnAllowedOriginTakesNoRefusalForEveryRelays`. `TestAPageOnAnAllowedOriginSignsAgainOnlyWhatNoRelayCanHave` demanded the old behaviour after `declined`, and now begins with `bad_proof`.
