# Bug 720: builders on empty disks can still replace a final batch, if most relays' disks are lost too (closed)

**Found by** reading, while mending [bug 613](bug-613-every-disk-from-a-backup.md).

**How it showed.** Both cases need the loss of every disk that had a final batch's notice.

- One node keeps its disk, but was away when the batch became final. Empty builders take its word that the chain is no higher.
- No node keeps its disk, and the builders have no mark of the launch. They can't write one if the key's folder is read-only, as under the shipped unit, or if another program gives them the key. The loss then passes for a launch.

**Cause.** A node that was away looks like one that was not, and a mark that could never be made looks like no launch. Empty builders took both for evidence, so that one surviving disk would be enough to go on.
But the fault model promises only that such a disk loses nothing. It allows any number of empty disks with no wrong answer.

**Fix.** Empty builders have the rule of copies in `Tally.unvouched`, which deletes an exception. And a builder with no mark tries at its start whether it could make one.
If not, it launches only on the operator's word. The shipped unit and the compose file now let builders write beside their keys; neither was run. `embed.Config` has a `KeyFile`.

**Tests.** `TestEmptyBuildersGoByNoRelayThatMayHaveBeenAway` was the expected failure. `TestABuilderThatCannotNoteALaunchTakesNoLossForOne` is the second case, on whole nodes.
On real processes, one relay of four was down while a batch became final, and every other disk was then wiped. 2a9c06a served another batch at that height. This waited for the 50 s that were watched, and went on after the operator's word. That is one run each.

**Cost.** [Bug 820](bug-820-most-disks-wiped-needs-an-operator.md). The cure of a fork needs that word too if it empties most nodes, and so does a launch with keys in read-only folders. Two tests of whole nodes now give it.

**Embedded builders with no `KeyFile`** have nothing that outlives their folders, and were at first let launch all the same. They now count as builders that can't make the mark.
So a program that gives none must add it, or the operator's word, before its next launch. A running network is not affected. Only the lab and the tests, whose networks are disposable, still launch without.
`TestABuilderThatIsGivenNoKeyFileTakesNoLossForALaunch` was the expected failure. A mark beside the folder would have needed no change, but would go with the same disk.
