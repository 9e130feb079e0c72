# Bug 216: at a long tick a relay's `final` was half a minute late

**Found by** a tester of the clients.

**How it showed.** With a tick of 3 s and no fault, a relay's story was final up to 35 s after the builder's, and as long after the item's expiry, where 25 s are promised.

**Cause.** A story is final once it is on the disk. It waited for the next checkpoint, and those are 6 or 12 ticks apart, or more with a slow prover.

**Fix.** Stories are saved after 6 s at most, with the old column if no new one is due. That needs no proof.

**Test.** `TestAtALongTickNoStoryWaitsLongForTheDisk` fails without it. In the first case, on real processes, each of ten stories was final 4 s after the builder's.

**Cost.** With a long tick or a slow prover a relay writes its checkpoint more often, but no more than it does at 500 ms.

**Attacked** by a tester who did not write it. The first case, run once, had each of ten stories final within 4 s of the builder's. Two runs under load, at ticks of 2 s and 3 s, had 50 power cuts of relays and a halt in which items expired. All 537 stories became final, agreed with the chain, and stayed so after the cuts.
