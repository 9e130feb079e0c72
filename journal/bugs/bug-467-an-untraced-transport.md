# Bug 467: the Go wallet said "not accepted" of an item that it had sent (closed)

**Found** by [a review](../reviews/review-of-fates-and-order.md).

**Cause.** The wallet learnt that a request had left only from `httptrace`. A caller's own `RoundTripper` need not report there. If such a request's answer was lost, the error did not wrap `ErrUndecided`, and the caller could sign a second payment.

**Fix.** The wallet also counts the request bodies that the transport begins to read.

**Test.** `TestASubmissionThatAnyTransportHasReadIsUndecided` failed without the fix.
