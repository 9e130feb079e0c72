# Bug 914: a relay gave up waiting for its clock to be borne out, with time to spare (closed)

**Found by** repeating the tests: `TestARelayRejectsAnExpiredItemAsSoonAsItIsReady` failed in 3 runs of 120, in virtual time.

**How it showed.** A relay that had just become ready said `not_ready` to an expired item, where `expires_too_soon` is due.

**Cause.** It held the answer for as long as a search may take, 1.25 s, which has nothing to do with its clock. In 300 starts the builders' word came 0.4 to 1.4 s after readiness, and most often after 1.2 s.

**Fix.** It waits for the time that the API gives a submission, less two polls. A relay that no quorum has answered by then still says `not_ready`, as it must.

**Cost.** That refusal comes after 1.7 s.

**Test.** The same test, unchanged.
