# Bug 1942: a liar could have an honest export rebuilt many times at once (closed)

**Found by** [an independent test of stripes](../reviews/review-of-stripes.md).

**How it showed.** A hostile builder sends an honest dealer's head and proof as its own, in a burst of up to 40. Each costs it 131 KB, and names megabytes that honest bearers have brought.
The receiver rebuilt and decoded every one before it checked any, and ahead of honest exports. By arithmetic, twelve liars and an export of 4 MB make that 2 GB.

**Cause.** A whole export is bounded by the bytes that its sender must send. Nothing bounded the rebuilding of a dealer's striped ones.

**Fix.** One of a dealer's is rebuilt at a time. The others wait among its three that may be gathering.

**Test.** `TestALiarCannotHaveAnHonestExportRebuiltManyTimesAtOnce`: 30 copies were rebuilt, and now 4 are.
