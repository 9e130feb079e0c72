# Bug 2301: a devnet with too many builders is never ready

**Found by** an independent test of the fixes of bugs 987, 984 and 92, on real processes.

**How it showed.** `tidewater devnet --block-interval 50s` wrote a network, waited a minute, and failed.

**Cause.** Its relays refused items, by [the fix of bug 92](bug-92-seats-picked-for-one-height.md).

**Fix.** The command checks the shape before it writes anything.

**Test.** `TestADevnetWhoseRelaysWouldTakeNoItemIsNotMade`.
