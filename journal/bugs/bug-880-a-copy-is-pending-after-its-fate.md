# Bug 880: a relay called a copy pending after it had told the item's fate as included (closed)

**Found by** an independent test of the fixes to stories, on real processes.

**How it showed.** A relay told another relay's item as `included` at `/v1/fates`, and then took a copy as `accepted`. In a halt its story stayed `covered`, while its fate stayed `included`: 15 halts of 15, and 4 of 4 at 2a9c06a.

**Cause.** A fate ended only a story that had already begun.

**Fix.** A story that begins takes any inclusion that the relay remembers. The same script then got `included` in 8 halts of 8. As with any fate, the relay's own tally must have reached the batch: in soaks, a few stories were still pending up to 1.4 s after their fates, probably for that reason. A relay that never heard the fate still has [bug 882](bug-882-a-copy-is-pending-through-a-halt.md).

**Cost.** Two lookups in memory for each accepted item. Such a story has no `segment`.

**Test.** `TestARelayCallsNoCopyPendingOnceItHasToldItsFate`.
