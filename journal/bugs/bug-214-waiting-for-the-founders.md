# Bug 214: a builder that has forgotten its witnessed height waits for the founding relays

**Found by** a tester of the operator's tools.

**How it showed.** A network grew from 3 relays to 8, and then two founders went down. Batches stayed final. Then the only builder's `roster/witnessed/value` was damaged,
or three builders of four came back on empty disks. The chain went on, but they said 503 for every batch, and no story became final, until a founder returned.
Their status was `ready`, with no reason. With two later relays down instead, they served throughout.

**Cause.** A later jury counts only once a quorum of each earlier one has saved the amendment that ended it: see [bug 1](bug-01-witnesses.md). A builder knows that this
has happened from its disk, or from over a third of the builders. With neither it begins at the jury of genesis, and needs new pledges from a quorum of that.

By reading, neither `--give-up-on-relays` nor `--checkpoint` helps, and removing the dead relays does.

**Fix, in part.** A relay's Beats already name what it takes as witnessed. If over a tenth of the latest jury name a notice of the builder's own chain, or higher ones, it passes the juries from before that.
One of those relays is honest, and has it from an honest builder, so the earlier quorums were had. That is what the builder's disk would have told it.
Their word makes nothing witnessed, and ends no survey: the builder still counts a quorum of pledges. No tag covers it, so it counts only on the relay's own link.

**Tests.** `TestABuilderThatHasForgottenWhatIsWitnessedNeedsNoFounders` fails without the fix. The others in `founders_test.go` play a lying tenth, a lying builder, and too few pledges.

On real processes both of the first cases were served throughout, in one run each.

**Cost.** No format has changed. A hostile tenth is no relay of up to nine, so there one relay's lie now passes the old juries. That can cost a batch only if the old jury has not saved the amendment, and builders then forget it.

**What is left.** The builder waits as before, and its status doesn't say why, in three cases. The last two are by reading.

- Its feeds have lost their records too: `TestABuilderNeedsNoFoundersThoughItsFeedsHaveForgottenToo`, which is expected to fail.
- Its feeds are a tenth of the relays or fewer, as they may be with ten builders or more. Pledges would have to carry the word under their tags.
- What they name is older than the notices that it keeps.

Letting `--checkpoint` pass the old juries was not tried.

A later tester, who did not write it, read the fix as an attacker, and found nothing by reading.

## Feeds that have restarted

**Fix.** A relay already keeps its witnessed batch on its disk. After a start it names that in its Beats to builders, until it knows of a higher. That is the word which its last life gave, and it counts for no more.

**Test.** `TestABuilderNeedsNoFoundersThoughItsFeedsHaveRestarted` has relays that recall the chain's batch, and relays that recall a rival, which passes no jury. The marked test's relays recall nothing.
On real processes a network grew from 3 relays to 8, and two founders died. Then every node was killed, and the only builder's record was damaged. Before, it knew of no witnessed batch for the 25 s that were watched. Now it served batches within 5 s. That was one run of each.

**Cost.** No format has changed.

**Attacked** by a tester who did not write it. In five runs on real processes, with one builder or four, a network grew from three relays to five and two founders went down. Builders that were then wiped or damaged served again within 14 s each time, and none served a batch of a later jury before the old one had saved the amendment. After a second growth all five stood still with two relays of nine down, also when no builder had forgotten again, which by reading is bug 100.

**Attacked** by a tester who did not write it. On real processes a network with four builders grew from 3 relays to 8, and two founders died. Every node was then killed four times, twice with every builder's record damaged and once with every builder wiped; batches were served again within 10 s each time, and none of 215 items was lost or wrongly told, in one run. The build before served nothing new for the 35 s that were watched after the damage, and again after the wipe; relays that recall a rival were only read for.

## Relays that joined

**Fix.** A relay whose seat genesis left vacant is unsure until it has known a batch to be witnessed that came after the seat was filled. So its sure pledge shows that the juries before it have done their part, and counts as a feed's word does.
That word is under the pledge's tag, is saved with the notice, and names no batch. So it mends all three cases above, with no change of format.

**Tests.** `TestABuilderNeedsNoFoundersThoughItsFeedsHaveForgottenToo` was the expected failure. `TestABuilderNeedsNoFoundersThoughItsFeedsAreUnderATenthOfTheRelays` fails without the fix too.
On real processes a network grew from 3 relays to 8, two founders died, and every node lost its record of what is witnessed. 2a9c06a served nothing in 45 s, and this served after 7 s, in one run each.

**Cost.** None was seen. If no more than a tenth of the relays have joined, an old jury is still asked, but that is then nine tenths of the present one, so the wait is [bug 100](bug-100-most-relays-away.md).
So it is if the newcomers have lost their whole disks, since nothing then shows that the founders ever heard of them. The status now names the founders.
