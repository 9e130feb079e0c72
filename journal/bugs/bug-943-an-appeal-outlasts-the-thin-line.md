# Bug 943: an appeal to a stopped builder keeps a line that has recovered (open)

**Found by** [an independent test of the fix](../reviews/review-of-vouchers-twins-and-thin-lines.md) of [bug 770](bug-770-a-line-too-thin-for-one-proof.md), on real processes.

**How it shows.** A relay's uplink is 120 kbit/s. The builder that takes its second appeal is paused after the handshake, and the line recovers. In two runs `replicated` came back after 29 and 23 s, and 9 and 3 `logged` items expired.
Before 770's fix that took 13 and 10.5 s, and 0 and 5 expired.

**Cause.** While `appealHasLine`, a relay sends no proof and dials nobody, so it can't find out that its line is well. It waits out the call, which 770's fix lets grow from 16 s to 120.

**Why 770's fix stays.** Without it, that line alone cost 12 of 15 items. This also takes a builder that stops, or is hostile, within one call.

**Left to try.** End a call in which the kernel has had no byte acknowledged for a few seconds. A timer on writes won't do, since a proxy or the peer's buffers can take a whole request at once. Nothing was built.

**Test.** `TestALineThatRecoversIsNotLeftToAnAppealWhoseBuilderHasStopped` is expected to fail.
