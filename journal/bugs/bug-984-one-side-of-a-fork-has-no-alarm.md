# Bug 984: one side of an even fork has no alarm

**Found by** the rerun of [bug 983](bug-983-an-even-fork-is-silent.md), on real processes.

**How it showed.** Two of four builders and two of four relays came back on the disks of an earlier chain. The four nodes that had kept running stayed ready, and served their own chain. If all eight had restarted, and the earlier chain was the longer, none had the alarm.

**Cause.** The alarm takes a rival's commit, and the word of over a third of the builders. A builder named a batch only once a quorum of relays had pledged to this life of it, and made no pledges once it had the alarm.

**Fixed in part.** A builder goes on pledging after the alarm. From 24 ticks after its start it names the witnessed batch on its disk, so a start that finds its relays is as before. What an alarm takes has not changed. On real processes, with the earlier chain the longer, all eight nodes had the alarm in four runs of four, and the cure worked for either chain.

**Cost.** Both sides of such a fork now stop. A quorum of restarted builders can tell a relay that a batch is final while most relays are away, but only one that each had already taken as witnessed.
After a fork that may be the abandoned chain's batch. [An independent test](../reviews/review-of-fork-alarms-and-recalled-words.md#what-did-not) restored three builders of four to such a chain, and wiped every relay. Relays then gave final answers from it, where before they had the alarm. No test in the repository shows that yet.
The fix stays, since that case takes a fork, a quorum of wrong disks and the loss of every relay's, and one builder still has the alarm. Without the fix an even fork could leave every node serving, with no alarm at all.

**What that left.** If the earlier chain is the shorter, its nodes take the later chain's tip before they can tell, and stop offering their own. So nodes of the later chain seldom see a rival's commit, and stayed ready.

**Tried.** A node compared the builders' word with its own old notice, tied by hashes to its witnessed one. That passed the marked test, whose chains differ by 30 batches.
A second test made them differ by more than the 130 s of notices that nodes keep, as a restored backup would. Then **none of the eight nodes had the alarm,** with or without that change. The shorter chain's builders had traced the fork, and waited for a quorum's word that no side could give.

**Fix.** The shorter side always has the evidence, so it tells the other.

1. A builder that has traced the tip to another branch takes over a third's word that this is witnessed, as relays already did.
2. It then says `forked` in its pledges.
3. Any node stops while over a third of the builders say so, or name a batch that contradicts its witnessed one. That alarm is not saved, and ends 20 ticks after their word, since they may be former builders.

**Cost.** One flag in a pledge. Over a third of a stale node's former builders can keep it from being ready for as long as they talk to it.

**Tests.** `TestBothSidesOfAnEvenForkHaveTheAlarmThoughAllHaveRestarted` and `TestBuildersTellTheOtherSideOfAForkThoughTheyHaveRestartedOrHaveTheAlarm` are the first fix's.
`TestAnEvenForkRaisesEveryAlarmThoughItsEarlierChainIsTheShorter`, `…IsFarShorter` and `TestOverAThirdOfTheBuildersAlarmTheOthersForAsLongAsTheySaySo` fail without the second.
