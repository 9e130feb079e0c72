# Bug 987: the loss of every disk can launch a second history

**Found by** an independent test of the operator's tools, on real processes.

**How it showed.** A network ran with read-only folders for its keys, lost every node's folder, and waited. Once the keys' folders were writable, it began a second chain with no operator's word.
It needed no read-only folder either. Every disk was lost, and the keys came back from a safe without their marks. On real processes a final item became `never`, in 3 runs of 3.

**Cause.** A builder took the lack of a mark beside its key for a launch. Two narrower fixes left genesis's first hour, in which every input after a loss is as it was at the launch.

**Fix.** Every launch needs [the operator's word](../the-operators-word.md#the-word-for-a-launch), which is a file in the builder's own folder. The marks, the hour and the builder's dating of its start are deleted.

**Cost.** One more step in a launch from members' files, in the compose file and in Kubernetes. A program that embeds a builder and makes its own genesis calls `embed.Launch`.

**Tests.** `TestEveryLaunchNeedsAWordThatServesOnce`, `TestNoBackupFromBeforeALaunchBringsItsWordBack`, `TestOneBuildersWordLaunchesNothing` and `TestAWordForALaunchOutlastsRestartsBeforeIt`; on real processes, `TestANewNetworkThatLosesEveryFolderWaits`.
