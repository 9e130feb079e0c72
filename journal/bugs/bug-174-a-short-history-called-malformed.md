# Bug 174: `verify` called a true history of the roster malformed

**Found by** a tester of the clients.

**How it showed.** A wallet had a checkpoint from after a change of the roster, and a history from before it. `verify` exited with 2, and said `malformed`, where it should say that the history is too short.

**Cause.** A history ends with its source's newest head, which was opened as the next amendment.

**Fix.** A head that counts no further amendment ends the history. It costs nothing.

**Test.** `TestAHistoryThatEndsBeforeTheCheckpointIsOnlyTooShort`, in `internal/format/chain`, fails without it. The first case no longer shows on real processes.

**Attacked** by a tester who did not write it. On real processes, with every pair of three checkpoints and three histories over two amendments, each history that was too short for its checkpoint gave exit 3. One that lacked its first amendment was still called malformed with the later checkpoints, and one that repeated an amendment was called too short.
