# Bug 2377: a paid order is told as invalid (open)

**Found by** an independent test of the fixes for payments and kept batches, on real processes.

**How it shows.** Two equal orders with nonce 0 and starts 600 s apart were each paid. The first was then asked about with the second's records, and was `invalid`. f4aad09f does not do this: it came with the claims of bug 2142, which stay since that bug told of payments that were never made.

**Cause.** `survey` in `client/order.go` probes earlier items by doubling, and claims the first included one before those below it have been searched.

**Left to try.** Claim an item, or call the order invalid, only once every earlier item has ended.

**Test.** `TestAPaidOrderIsToldAsPaidWithAnEqualOrdersRecords` is expected to fail.
