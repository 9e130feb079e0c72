# Bug 141: a relay helped to witness two branches, and forgot a fork

**Found by** testers of the core, of the clients and of the operator's tools.

**How it showed.** Two builders came back on old disks, and surveyed relays B and C. Only then did B hear of the batches that they had forgotten, and its pledge made those final. When B met the builders' rival, 12 blocks long, it pledged that too.
Both were served as final at one height, and no relay had lost anything. In other runs relays gave up a witnessed branch with no alarm, or a restart ended the alarm, or a relay confirmed the abandoned chain's items after the guide's remedy.

**Cause.** Across a gap only times link two notices, so a relay's tip can leap to a rival. Only the notice after its own last one shows that. Four things then lost the evidence.

| what lost it | the fix |
| --- | --- |
| The follower refused that notice, so the tally saw only a gap, and pledged across it after 20 ticks. | The tally asks what was refused. It keeps its pledge until it gets a notice of that height with the right parent, or the other branch is witnessed without it. After 60 ticks it raises the alarm. |
| The tip was saved at once, and the next life pledged it. | A relay saves no tip that it may not pledge. |
| The rival's witnessed batch took the place of the relay's own on its disk. If the relay then started again, nothing showed that its own had been witnessed. | It keeps its own until it has the child of that, or the child is too old to pull. |
| The alarm was only in memory. | That of two witnessed branches is kept in `roster/fork`, at relays and builders, until the operator deletes it. |

The guide's remedy now deletes a relay's stories too, since they are the abandoned chain's.

**Tests.** `TestARelayThatHasRefusedTheLinkToItsTipDoesNotTakeItForLost` and, on real nodes, `TestARelayThatMeetsASecondWitnessedBranchStopsUntilItsOperatorChooses` fail without the fix.
In the tester's two scripts, once each, the rival was never served, and relays and the builder that had served the first raised the alarm.
Nor was it served in two scripts with the rollup example, built without its survey so that a rival was made, even after a restart of every node.

**Cost.** In that case nothing more is final until operators choose, as in [bug 94](bug-94-unwitnessed-branch.md), where a relay used to change sides after 10 s. A pledge across a gap comes up to a tick later.

**Attacked** by a tester who did not write it, on real processes. The first case no longer shows, whether the cut heals or the relay moves, nor if a relay restarts while the rival is young.
Three variants each made two batches final at one height: a later restart ([bug 159](bug-159-a-restart-ends-a-refusal.md)), slow messages ([bug 160](bug-160-pledged-before-the-link-was-asked-for.md)), and a relay's lost disk ([bug 162](bug-162-a-wiped-relay-witnesses-twice.md)). The first two are mended.

## What stays open

A relay that gets no notice of the height after its pledge still pledges across the gap after 20 ticks. So it is if its peers withhold that, or the rival has run for longer than notices are kept.
It then raises no alarm either. `TestARelayHelpsToWitnessNoRivalThoughNobodyHasTheLink` is expected to fail.

It can't simply wait. Every copy of a notice may be lost, and relays that return after over 130 s never get theirs. If the quorum needed them, nothing would be final again.

**Left to try.** A relay could ask builders for the heads back to its pledge, as a wallet does for old evidence, and cross the gap only on their word that those are pruned or lost. That would narrow it to rivals that are older than the batches that builders keep. It has not been built.
