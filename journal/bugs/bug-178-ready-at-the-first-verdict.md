# Bug 178: a builder was ready as soon as its prover was back

**Found by** a tester of the clients, who attacked the fix of [bug 161](bug-161-exports-beside-a-dead-prover.md).

**How it showed.** A builder's prover was dead for 100 s, with no chain. When it was back the builder said `ready`, and for 5 s gave 404 for up to 702 of 752 acknowledged items.

**Cause.** The first verdict ended its doubt, and nothing asked whether it had caught up.

**Fix.** A builder that checks nothing has fallen behind, and catches up as it does after a pause.

**Test.** `TestABuilderWhoseProverIsBackIsNotReadyUntilItHasWhatItMissed`, in `internal/protocol/relay`, fails without it. In one of the first cases, on real processes, it is now ready after 1.9 s, with every item.

**Cost.** It says 503 until it has caught up. In that test a builder with no feed needs 16 s for 30 s of rows.

**Attacked** by a tester who did not write it. The first case was played again on real processes: the builder said 503 for 5.6 s after its prover was back, and then lacked none of 722 items. When a prover that all four builders shared hung or died for 3 to 15 s, with and without a chain, all answered again within 1.2 s and no list was short; the next block came within 8 s.
