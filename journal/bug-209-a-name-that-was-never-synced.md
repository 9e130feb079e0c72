# Bug 209: a restart served a batch whose name was never synced

**Found by** a tester of the operator's tools.

**How it showed.** With no chain, a builder was killed between a batch's rename and its folder's sync. Its next life served the batch. After a power cut that was gone, and another took its height: 2 runs of 2.
By reading, the same held for a relay's pledge, a builder's votes, notices and pieces.

**Cause.** A node believed the names that it found in a folder. Only the relay's log made durable what it found.

**Fix.** Every folder is synced as it is opened.

**Test.** `TestWhatALifeFindsOnItsDiskOutlivesAPowerLoss` fails without it. In the first case the same batch now outlived the power cut.

**Cost.** One sync for each folder at a start. If one fails, other than for want of space, the node doesn't start.
