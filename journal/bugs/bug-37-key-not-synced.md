# Bug 37: `keygen` handed out a public key before the secret was synced

**Found by** the review at 2efa78f.

**How it showed.** A trace of its system calls had a write, a close and the public half, with no sync.

**Cause.** `Key.Save` synced neither the file nor its folder.

**Fix.** It syncs both before it returns, and removes a file that it could not sync.

**Test.** `TestAKeyIsSavedOnlyOnceItAndItsNameAreSynced`, in `genesis`. It watches the syncs; no power is cut.

**Cost.** Two syncs for each key.

**Attacked** by someone who did not write it. The test fails with the folder's sync taken out. No power was cut.
