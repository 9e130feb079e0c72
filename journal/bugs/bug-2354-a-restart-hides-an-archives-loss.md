# Bug 2354: a restart makes an archive pass `/syncz` without its oldest batches (open)

**Found by** an independent test, on real processes.

**How it shows.** A follower that keeps all loses both files of its oldest batches, which its upstreams have pruned. It fails `/syncz`. After a restart it passes, and says 404 for them.

**Cause.** `archive.oldest` is worked out from the files at each start, and saved nowhere.

**Fix.** None was tried. The height has to be stored, and kept right through pruning and crashes, and there was no time to test that.

**Test.** `TestAnArchiveStillMissesItsOldestBatchAfterARestart`, which is expected to fail.
