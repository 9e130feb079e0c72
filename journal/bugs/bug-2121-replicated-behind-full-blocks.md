# Bug 2121: relays said `replicated` while blocks could not keep up (fixed)

**Found by** an independent test at the system's limits.

**How it showed.** A network was raised to its highest rating, and got 95% of that. Its builders' syncs took 200 ms, so blocks took half of what came. On real processes, 80,880 of 185,460 `replicated` items expired amid honest blocks, and none was refused.

**Cause.** Admission looked at vouchers and at the pool's size, and never at how fast the chain drained the pool.

**Fix.** A relay [refuses what the present wait would outlast](../admission-hears-from-the-chain.md), and everything once it is behind. In the same run 112,840 items were accepted, and none expired.

**Cost.** Refusals in place of expiries, and in a halt or a cut after 30 s and two intervals.

**Tests.** `TestARelayTakesOnlyWhatSlowBlocksCanInclude` and the rest of `machine/relay/behind_test.go`; on real processes, `test/cases/limits/replicated-items-expire-behind-full-blocks`.
That case now has syncs of 700 ms and the default life, since the lower highest rating took its first trigger away. With the refusal taken out, 65,120 items expired in one run of it, and with it none in two.
