# Bug 766: builders with no vote could send another to any round (closed)

**Found by** an independent test of the fix of [bug 630](bug-630-a-halt-outlasts-its-cause.md), by reading. It was shown in the real engine in virtual time, with hostile builders that a test plays.

**How it showed.** A seat with no vote on a height, beside three that had one, moved a builder to round 1,000 on its word alone. Two of four moved one to round 100,000.
To a builder that has been away, those two can be former builders. CometBFT keeps a tally for every round that is left out, so they chose how much memory it took.

**Cause.** The third was that of the height's voters, but every linked builder counted. And an announced round had no bound.

**Fix.** Only seats that vote on that height count. No leap goes past round 16,384, which a halt would take months to reach.

**Cost.** After a halt of that many rounds, a builder that returns waits out each.

**Tests.** `TestASeatThatDoesNotVoteOnAHeightMovesNobodysRound` and `TestNoClaimsMakeABuilderKeepMoreRoundsThanAHaltCouldHave`.
