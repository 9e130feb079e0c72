# Bug 624: a pruned batch was called lost (closed)

**Found** by an independent test of the builders, on real processes.

**How it showed.** In a network that prunes, two builders came back on old disks, and a third on an empty one. The third said that a batch "may be lost for good", and failed `/syncz` for 11 minutes.
A builder that had pruned, and was then set to keep more, said the same. With `--keep-batches 0` it never stopped.

**Cause.** A builder that was asked which batches clients are still owed named its lowest file, though there was a hole above that. And no life knew what an earlier one had pruned.

**Fix.** A builder names the start of its newest unbroken run, and says that it is unsure if that is above what it has served.
Its note of what it has served now ends with the height that it has pruned to, which older programs ignore. It fetches such batches if anybody has them, and otherwise does not miss them.

**Tests.** `TestBuildersOnOldDisksMakeNobodyMissAPrunedBatch` and `TestABuilderThatIsSetToKeepMoreDoesNotMissWhatItHasPruned` failed without the fix. On real processes the third builder now passes `/syncz`.

**Cost.** See [bug 735](bug-735-pruned-just-before-a-kill.md), since at first the note was saved only once a minute and at a stop.
