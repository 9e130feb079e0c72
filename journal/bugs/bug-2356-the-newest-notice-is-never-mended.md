# Bug 2356: a builder never mended its newest notice (closed)

**Found by** an independent test, on real processes.

**How it showed.** The notice of a running builder's newest batch was spoilt, and the builder noticed before the next block. It failed `/syncz` until a client asked for that batch.

**Cause.** The backfill got the tip from memory, and did not write it. The pass succeeded, so none followed.

**Fix.** The backfill writes the tip once that is witnessed, and a pass fails while the notice is not on the disk. Writing it at every fetch was not chosen: a tip that is being replaced could overwrite its successor.

**Cost.** A tip that is not final is mended only when it is, or after the next block.

**Test.** `TestABuilderMendsItsNewestNotice`.
