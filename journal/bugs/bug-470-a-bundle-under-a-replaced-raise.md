# Bug 470: a bundle under a replaced raise stopped its relay (closed)

**Found** by [a review](../reviews/review-of-fates-and-order.md).

**Cause.** A relay acts on a raise before the batch is witnessed. If it logged a bundle above the first ceiling, and the batch was then replaced, no segment could have that bundle.
Its items expired, and it stayed at the head of the log. The relay was still not ready after 160 s of virtual time, and nothing would have changed that.

**Fix.** A relay refuses such a bundle, as `not_ready`, until it knows the raise to be witnessed.

**Test.** `TestNoBundleAboveTheFirstCeilingIsTakenBeforeTheRaiseIsWitnessed` failed without the fix.

**A second way,** found by reading. An operator takes `--prover-follows-raises` away while the log has such a bundle. The relay now refuses to start, and names the option, until the bundle has expired. Then it starts without the bundle.
`TestALoggedBundleThatNoSegmentCanHaveStopsTheStartUntilItExpires` has that rule. It was not run on real processes. It costs a relay whose prover can't follow the raise up to 120 s.
