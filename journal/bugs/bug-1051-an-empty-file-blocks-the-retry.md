# Bug 1051: an interrupted `keygen` or `genesis` leaves an empty file (open)

**Found by** an independent test of the operator's tools, on real processes.

**How it shows.** A kill at either command's write, or a full disk at that of `genesis`, leaves an empty file. The next try refuses to replace it. Nothing is lost.

**Cause.** `Key.save` and `Genesis.Save` write under the final name, and the second never syncs. No fix was tried.

**Test.** `TestAKeyHasItsNameOnlyOnceItIsSynced` is expected to fail. `Genesis.Save` has no such test.
