# Bug 42: a batch could be dated 5 s back

**How it showed.** Twelve hostile builders let their turns pass, and the thirteenth proposed a batch that said 75.7 s at 80.7 s. Promise 1 allows 1 s.

**Cause.** Voters allowed a block to be a tick older for each round that had failed, so that a slow network would not halt the chain.

**Fix.** They allow two ticks in every round. The slack has moved to the proposer, which can't abuse it: in a longer round it dates its block further ahead, and holds it until a tick before its time.
On real processes the lab now sees when each of the chain's batches is sealed, so the audit checks its time from below too.

**Tests.** `TestTimeliness`, `TestABlockThatIsDatedAheadIsHeldUntilATickBeforeItsTime`. The first case passes, also with its hostile seats picked for the new order of turns.

**Cost.** Two small messages each way on each consensus stream, every 2 s.
After k lost rounds whose proposers were not down, a proposer that is quick waits k half-seconds, less a tick. A batch can be dated up to a tick ahead, as a lone builder's often is, and then leaves out an item that had less than that to live. The first form of this fix halted a starved chain: see [bug 30](bug-30-starved-proposers.md).

**Attacked.** `TestTimeliness` fails with the old rule. But the fix had made a halt: with all that four builders send delayed by 1.7 s, on real processes, every proposal came 1.2 s old, no block was made for the whole 65 s, and 1,286 of 3,521 items expired. The old code lost none.
Builders now time an echo on each consensus stream. Where over a third of them are more than two ticks away, a block may be as old as that way is long, and never older than the old rule allowed. The same run then has a block every 27 s, and nothing expires (one run of each).
Another engine had the same halt, and now gives its own measure. The tests are `TestTheChainGoesOnWhileTheWayTakesLongerThanABlockMayBeOld`, `TestUnderAThirdOfTheBuildersAddNothingToTheDelayThatIsAllowedFor`,
`TestABlockMayBeAsOldAsTheWayIsLongOnceRoundsHaveFailed` and `TestAnotherEngineGoesOnWhileItsBlocksAreLongOnTheirWay`.

**What is left.** During such a delay, a hostile proposer can date a batch back by as much. No voter can tell that from an honest block that is dated as they now are. `TestALongWayLetsNoProposerDateABlockBack` is its expected failure. The simulator's model has no echo, and halts there.

**The halt is not the only other choice,** as this file used to say. A proposer can date its block ahead by its lead and send it at once, and a voter that gets it early can wait before it votes. No block need then be over two ticks old in any round, and the echo could go.
Someone who did not write the fix tried that: `Timely` allowed two ticks more of earliness for each round and no more age, `Propose` held a block for its lead less, and `Vet` waited until two ticks before the date.
The test with a way of 1.7 s passed, as did those of slow and of quick proposers (one run). It is not in: the simulator and the interface for other engines need it too, and nothing else was run.
Its price is that on such a way an honest batch is dated ahead of its sealing, though never over two ticks ahead of its votes, and leaves out items that have less than that to live.

The trial is [a patch](../experiments/unfinished/blocks-dated-ahead.patch).
