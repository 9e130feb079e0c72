# Bug 42: a batch could be dated 5 s back

**Found by** the review at 2efa78f.

**How it showed.** Twelve hostile builders let their turns pass, and the thirteenth proposed a batch that said 75.7 s at 80.7 s. Promise 1 allows 1 s.

**Cause.** Voters allowed a block to be a tick older for each round that had failed, so that a slow network would not halt the chain.

**Fix.** They allow two ticks in every round. The slack has moved to where it can't be abused. In a longer round a proposer dates its block further ahead, and sends it that much before its time.
A voter that gets it early waits until a tick before that time. So slow proposers and long ways both get more room with each round, and no batch is voted for over two ticks from its date.
Another engine gives `Propose` its round. On real processes the lab now sees when each of the chain's batches is sealed, so the audit checks its time from below too.

**Tests.** `TestTimeliness`, `TestALongWayLetsNoProposerDateABlockBack`, `TestTheChainGoesOnWhileTheWayTakesLongerThanABlockMayBeOld` and `TestAnotherEngineGoesOnWhileItsBlocksAreLongOnTheirWay`. The first case passes in the simulator.
On real processes, with all that four builders send delayed by 1.7 s for 65 s, all 1,437 items were included and every date was true (one run).

**Attacked.** Someone who did not write it looked for a block that is final before its time. `TestNoBuilderVotesForABlockLongBeforeItsTime` sends one early in a late round, and fails without the voter's wait.
By reading, that wait ends with the time that vetting has anyway, so a hostile proposer can stall a round no longer than by a segment that nobody has. A block's content is fixed up to a round's lead before its date, as it was when the proposer held it.
The lab had come to compute the time of sealing from the builder's own wall clock, which hid a vote that came too soon. It now goes by the true clock, and by the vote that it sees.

**Cost.** After k lost rounds whose proposers were not down, a block that is quick to make and to send waits k half-seconds, less a tick, for its votes. It leaves out items that have less than that to live.
The first form of this fix halted a starved chain: see [bug 30](bug-30-starved-proposers.md).

**Tried, and not kept.** At first the proposer itself held the block until a tick before its time. Someone who did not write that delayed all that four builders send by 1.7 s, on real processes:
every proposal came 1.2 s old, no block was made for the whole 65 s, and 1,286 of 3,521 items expired.

Builders then timed an echo on each consensus stream, and let a block be as old as the way to over a third of them was long. The chain went on, but during such a delay a hostile proposer could date a batch back by as much.
The echo has gone.
