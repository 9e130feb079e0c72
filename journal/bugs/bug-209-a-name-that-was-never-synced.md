# Bug 209: a restart served a batch whose name was never synced

**Found by** a tester of the operator's tools.

**How it showed.** With no chain, a builder was killed between a batch's rename and its folder's sync. Its next life served the batch. After a power cut that was gone, and another took its height: 2 runs of 2.
By reading, the same held for a relay's pledge, a builder's votes, notices and pieces.

**Cause.** A node believed the names that it found in a folder. Only the relay's log made durable what it found.

**Fix.** Every folder is synced as it is opened.

**Test.** `TestWhatALifeFindsOnItsDiskOutlivesAPowerLoss` fails without it. In the first case the same batch now outlived the power cut.

**Cost.** One sync for each folder at a start. If one fails, other than for want of space, the node doesn't start. A relay used to, and said `disk_failing`; now its supervisor must start it again. A sync that fails for want of space is passed over, so the name stays at risk there.

**Attacked** by a tester who did not write it. A tester started a relay and a builder under load on disks whose syncs failed, hung or said ENOSPC, and on a full tmpfs, once or twice each, and then mended the disk and cut the power; no acknowledged item was lost, and the first case held once. On failing syncs both exit with status 1, where before the relay started and said `disk_failing`; on the full tmpfs both start. When syncs say ENOSPC the builder did not start, nor the relay once in two, by syncs other than the new one.
