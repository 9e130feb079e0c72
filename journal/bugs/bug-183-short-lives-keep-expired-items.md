# Bug 183: a relay that keeps restarting never lets go of expired items (fixed)

**Found by** a tester of the core.

**How it shows.** With no chain, or in a halt, a relay was restarted every 40 s. Its checkpoint grew by 100 KB in each life, where another's levelled off at 330 KB. By arithmetic that is 3 MB a minute at the busiest. Nothing is lost, and one life of 120 s clears it.

**Cause.** No wall clock may take an item off the disk ([bug 9](bug-09-liars-set-a-clock.md)). So where no batch ends its story, it stays for the longest life by the steady clock, which counts afresh at each start.

**Fix.** The checkpoint says for each segment how long the relay has run, by its steady clock, while it took that for expired. The counts go on in the next life, and 120 s lets a segment go, with any of its items that are still in the log.
A count begins at the expiry, not at the acceptance, and begins again whenever the segment seems alive. An older disk has lower counts, and a checkpoint from before this has none.

**Tests.** `TestARelayThatKeepsRestartingLetsGoOfWhatHasLongExpired` was the expected failure. `TestARelayThatKeepsRestartingLetsGoOfAnExpiredItemInItsLog` is for the log.
`TestShortLivesLetGoOfNoItemEarly` has wrong clocks and old disks. It caught a first version, which began a count again only in memory.
On real processes with no chain, a relay was killed every 40 s. Its checkpoint grew by 78 KB in each of eight lives before, and now stays at about 425 KB from the fourth.

**Cost.** Up to 3 bytes for each segment. For two minutes after a start, a relay with expired segments writes its checkpoint though nothing else has changed. A life too short for a checkpoint counts for nothing.

**Attacked** by a tester who did not write it. On real processes one relay was killed 16 times in a halt of four minutes, in one run. Its checkpoint levelled off after about three minutes. Afterwards every story was final and agreed with the chain, and every item that had over 10 s left when the builders came back was included.

## The copies that a node keeps for its peers

Those counted afresh at each start too. In the runs above they took 3 to 8 MB, mostly proofs, which hid any growth.

**Fix.** Each merge records an age for each expired segment that an earlier life left: how long the node has run since it found it, over all lives. At 120 s the segment goes, as it would have if the node had never stopped.
A receipt promises 120 s more, so a segment with an age gets none until it is live again and a merge has taken the age back.

**Tests.** `TestTheCopiesOfAKeeperThatKeepsRestartingDoNotGrow` fails if a start ignores the ages. `TestAKeeperTakesAnAgeBackBeforeItPromisesASegmentAgain` has wrong clocks.
It caught a first version, which held the receipt back only if the segment was live already. Neither case was run on real processes.

**Cost.** A copy's record has a new form, with up to 3 more bytes for each segment, and an older one is passed over as damaged. After a restart with a wrong clock, a receipt for an old segment can wait for a merge.

**Still open.** No merge is made for the ages alone. So a keeper that is asked for nothing new keeps what it has, though that does not grow: `TestAKeeperThatKeepsRestartingLetsGoOfWhatHasLongExpired` is expected to fail.
By reading, a life with no merge counts for nothing, and a segment gets its first age only by a confirmed clock.

**Left to try.** A merge for the ages alone. It would add folds and writes after restarts in the simulator, and there was no time to play its scenarios again. It was not built.

**Attacked** by a tester who did not write it. On real processes, in one halt of four and a half minutes under load, two relays and a builder were killed every 12, 30 and 45 s. Their copies levelled off within about three minutes, at about 290 segments for the relays and 450 for the builder. Then a fourth relay's last 20 items were all included though it had died and the rest restarted twice, and no final story disagreed with the chain; wrong clocks were only read for.

## Fixed

Relays keep no copies any more. A builder numbers [its replicas](../replicas.md) by how long it has run in all its lives, and an idle one writes that down every 4 ticks. `TestReplicasGoAfterTheLongestLifetimeInOneLifeOrMany` has lives as short as 5 s.
