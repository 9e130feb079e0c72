# Bug 2122: a backlog cost honest proposers their turns

**Found by** an independent test of the system's limits, on real processes.

**How it showed.** Seven builders shared one core, at 76% of a rating of 50,000. Blocks went from 1 s apart to 25 s, with three or four failed rounds each, and 165,000 `replicated` items expired. At full size it lengthened [a halt among hostile builders](../a-halt-among-hostile-builders.md), and the recovery from any halt.

**Cause.** A proposer took a full block whatever time it had, dated it by a constant, and gave up its turn if the draft came late. What it learnt was forgotten at the next height, as were the grown timeouts.

**Fix and cost.** See [a turn and its block](../a-turn-and-its-block.md).

**Tests.** `TestAFullBlockOfABacklogLosesNoRound`, `TestAProposerWhoseDraftIsTooOldKeepsItsTurn`, `TestEachBuilderThatIsCatchingUpCostsTheChainOnlyTwoVotes`, `TestAVoterThatLacksALargeBlockGetsItFromManyBuilders`, `TestACheckThatIsOutOfTimeWaitsOnlyBrieflyForItsOwnPool`, and those of `Sizer`.
The first case is `test/cases/limits/a-backlog-costs-honest-proposers-their-turns`. Relays' refusals alone now save its items, so it also counts failed rounds.

**What is left.** A builder that stalls in its own draft still loses that turn. On the one shared core, a draft sometimes took five times as long as the last.
