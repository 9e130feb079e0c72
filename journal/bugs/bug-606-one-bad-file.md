# Bug 606: one flipped bit lost the items of intact files (closed)

**Found** by an independent test of the relay's core, on real processes.

**How it showed.** One bit was flipped in a stopped relay's `*.segments` file. Ten items that were only in `checkpoint` became `lost` too.

**Cause.** A checkpoint has one proof of all its segments, so a start that missed one segment threw the whole checkpoint away, with the names that the relay had used.

**Fix.** A missing segment stays a stub, whose digest is enough to verify the proof. The relay folds the whole segments into a new proof, and calls only the others' items `lost`.

**Test.** `TestADamagedFileOfSegmentsCostsOnlyItsOwnItems` failed without the fix. On real processes all ten items are now included.

**Cost.** One more fold at such a start.
