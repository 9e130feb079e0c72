# Bug 890: a builder that started twice in an upgrade took its own folder for a copy (closed)

**Found by** an independent test of [bug 863](bug-863-a-copy-votes-twice.md)'s fix, on real processes. No release had it.

**How it showed.** One builder of four was dead, and the other nodes were upgraded from 594437d. One builder was restarted before the next block.
It then waited for the dead builder, and the chain stood for the 60 s that were watched. With one start, or with 2a9c06a, the chain went on.

**Cause.** A folder with no `chain/origin` was noted there just as a copy is, so only the first start could tell the two apart.
That start also trusted the votes of such a folder even if the files' dates showed it to come from an archive.

**Fix.** The note says which of the two it is, and any sign of a copy wins. Older releases read both values as a copy.

**Cost.** None.

**Test.** `TestABuilderOnACopyWaitsForEveryBuilder` has three more cases, of which two fail without the fix.
