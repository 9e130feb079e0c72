# Bug 2189: a relay reports damage on a sound disk (open)

**Found by** an independent test, on real processes, and a run on 160 real machines.

**How it shows.** A relay that spared its log was paused for 8 s in a halt. Its syncs stalled, and it was killed. It then reported damage, though it had lost no acknowledged item. In a healthy run at full size, 27 answers were `disk_failing`, and no disk had failed.

**Cause.** By reading: `Custody.MaySpare` checks the lease only when an item is taken. After a pause the item goes in a segment beyond the lease, and `Custody.Returned` takes that for damage. The 27 answers are not traced.

**Left to try.** Check the lease when the segment closes too, and hold unsaved items back until it covers them.

**Test.** `TestABusyRelayThatIsPausedAndThenKilledReportsNoDamage`. The starved relay has no test.
