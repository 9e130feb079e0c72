# Bug 984: one side of an even fork has no alarm (open)

**Found by** the rerun of [bug 983](bug-983-an-even-fork-is-silent.md), on real processes.

**How it showed.** Two of four builders and two of four relays came back on the disks of an earlier chain. The four nodes that had kept running stayed ready, and served their own chain. If all eight had restarted, and the earlier chain was the longer, none had the alarm.

**Cause.** The alarm takes a rival's commit, and the word of over a third of the builders. A builder named a batch only once a quorum of relays had pledged to this life of it, and made no pledges once it had the alarm.

**Fixed in part.** A builder goes on pledging after the alarm. From 24 ticks after its start it names the witnessed batch on its disk, so a start that finds its relays is as before. What an alarm takes has not changed. On real processes, with the earlier chain the longer, all eight nodes had the alarm in four runs of four, and the cure worked for either chain.

**Cost.** Both sides of such a fork now stop. A quorum of restarted builders can tell a relay that a batch is final while most relays are away, but only one that each had already taken as witnessed.
After a fork that may be the abandoned chain's batch. [An independent test](../reviews/review-of-fork-alarms-and-recalled-words.md#what-did-not) restored three builders of four to such a chain, and wiped every relay. Relays then gave final answers from it, where before they had the alarm. No test in the repository shows that yet.
The fix stays, since that case takes a fork, a quorum of wrong disks and the loss of every relay's, and one builder still has the alarm. Without the fix an even fork could leave every node serving, with no alarm at all.

**What is left.** If the earlier chain is the shorter, its nodes take the later chain's tip before they can tell, and stop offering their own. So nodes of the later chain seldom see a rival's commit, and after a restart they can't tie one to their witnessed batch. They stay ready, though a restarted relay may say `neither is witnessed`. A builder of the earlier chain may have no alarm either, since it waits for the later one to be witnessed. In every run on real processes, at least one relay of the earlier chain had the alarm.

An alarm on the builders' word alone would let former builders stop a node, and one on the commit alone would let any peer. A node could ask for the notice that the builders name, but relays keep notices for only 130 s. That was not built.

**Tests.** `TestBothSidesOfAnEvenForkHaveTheAlarmThoughAllHaveRestarted` and `TestBuildersTellTheOtherSideOfAForkThoughTheyHaveRestartedOrHaveTheAlarm` fail without the fix. `TestAnEvenForkRaisesEveryAlarmThoughItsEarlierChainIsTheShorter` is expected to fail.
