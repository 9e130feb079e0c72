# Bug 119: wiped builders' lists lacked the first batch (open)

**Found by** the outside check.

**How it showed.** In one run of `conformance/run stale-relay-first` at 4400c9d7, for under a second as the chain resumed, builders listed batches from height 2, and accounts' lists lacked items of batch 1. They should have said 503. It did not show at 78d4fcf.

**Cause.** Untraced. The fixes of bugs 26 and 44 have since changed when a builder takes a hole for settled.

**Test.** That script is marked, by chance. There is no certain test yet.

**Left to try.** Everything: no fix has been tried.
