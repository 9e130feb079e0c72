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

## A rival that is older than any notice

A relay that got no notice of the height after its pledge still pledged across the gap after 20 ticks, with no alarm. So it was if its peers withheld that, or the rival had run for over 130 s.

**Fix.** Builders prune nothing that is not witnessed, so they have a rival's heads however old it is. The relay asks its builders for them, and takes each by the hash in the one above. The last shows whether its tip goes on from its pledge.
If it doesn't, the relay refuses and raises the alarm, as above. If twelve answers in a row bring nothing, it crosses the gap, but is [unsure](bug-162-a-wiped-relay-witnesses-twice.md) until the height that it left is witnessed.
A builder that has pruned those heads has that height as witnessed already, so a relay that was away for days counts at once.

**Tests.** `TestARelayRefusesARivalThatIsOlderThanAnyNotice` and `TestNoBuilderPassesARivalOffByFalseHeadsOrByNone` fail without the fix. `TestARelayHelpsToWitnessNoRivalThoughNobodyHasTheLink` was expected to fail, and passes.
On real processes a witness met a rival that had run for 80 blocks, once with each build. Before, two batches were final at one height 14 s later. Now the rival was not served in 70 s, and the relay raised the alarm.
With no rival, and one relay of three dead, another came back after 150 s and 78 blocks, and batches were served 9 s later (one run).

**Cost.** A new kind of Inquiry, which a relay sends only when it has waited 8 ticks at a gap. Each answer has up to 16 KiB of heads, and there is one a tick. A relay with no builder crosses no gap until a higher batch is witnessed.
If the heads are lost, and the quorum needs that relay, finality may wait for every relay.

**Two more ways to it** were found by a tester of the core, before this fix, and each made two batches final in two runs of two. In one the relay was cut off for 14 s as it pulled its way down, so its 20 ticks ran out while it had nobody to ask.
In the other its disk was full, so it could not save its refusal ([bug 159](bug-159-a-restart-ends-a-refusal.md)), and it was restarted once the rival was over 130 s old. With the fix, once each, the rival was not served, and the relay raised the alarm.

## Heads that a relay's own builders withhold

A relay asked only the builder or two that it fed. If those were hostile, or behind, it gave up on heads that the others had. One that never answered kept it waiting for good.

**Fix.** It counts the fruitless answers of each builder, and links to another in place of one that has given twelve. It gives up only once a quorum of the builders have. A quorum decided that head, so an honest one is in both.
Silence counts for nothing, but after 12 ticks of it the relay tries the others first.

**Tests.** `TestARelayAsksOtherBuildersForTheHeadsThatItsOwnWithhold` and `TestARelayTakesHeadsForLostOnceAQuorumOfBuildersLackThem` fail without the fix. No builder has withheld heads on real processes.

**Cost.** Where the heads are lost, a relay takes 12 ticks and a dial for each builder of a quorum before it crosses the gap. By calculation that is 20 s with four builders, and three minutes with 40, where it was 6 s. It feeds other builders meanwhile.
One that can't reach a quorum crosses no such gap until a higher batch is witnessed without it.

## What stays open

Unsure relays count once every juror has pledged. So a rival is still witnessed if no honest witness of the first branch gets the heads, because the honest builders of a quorum have lost them, or never had them.
`TestNoRivalIsWitnessedThoughNoWitnessOfTheFirstGetsTheHeads` is expected to fail.

**Attacked** by a tester who did not write it. A witness that was cut off for 14 s while it pulled its way down to a rival now refused it and raised the alarm, and with one relay of three dead, another that had been away for 155 s made batches final within 7 s: real processes, three runs of the first and two of the second. In a simulation, a relay that came back after 22,000 unwitnessed blocks fetched the heads again and again and never pledged; after 4,000 it did, and that is bug 190.

**Why that is left.** Lost heads leave nothing to tell by. To wait then would end finality for good whenever builders lose their disks and some notices that 45% of the relays had missed.

**Attacked** by a tester who did not write it. On real processes, with one relay of three dead, another came back after 150 s and about 150 unwitnessed blocks, while the two builders that it had fed were paused, or had just been wiped. It linked to other builders, and batches were final 7 s later: one run of each. No rival was played, and no builder gave false heads.

## Closed

A relay no longer gives up on heads, now that builders keep all of them: see [forgetting.md](../forgetting.md). `TestNoRivalIsWitnessedThoughNoWitnessOfTheFirstGetsTheHeads` passes.
