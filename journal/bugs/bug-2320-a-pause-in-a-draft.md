# Bug 2320: a pause in a draft halted the chain long after it ended

**Found by** an independent test of [the sizing of blocks](../a-turn-and-its-block.md), on real processes. That change caused it.

**How it showed.** The only builder was paused for 98 s while it drafted. No batch was final for 48 s after it resumed, and about 18,000 items expired that had 45 s to live then.
With three of four builders paused for 60 s and the fourth killed, the wait was 90 s and 127,000 expired.

**Cause.** The pause was taken for drafting time, so an item seemed to cost 2.6 ms. Later blocks were dated by that, up to 74 s ahead, and each lost its round.

**Fix.** No estimate dates a block beyond its turn (`Propose.Left`). A draft that took over four times the estimate, and over the 12 µs an item that a round allows, counts for nothing.
If the next is as slow, it counts as that bound. So a builder that really is slow learns it in a few drafts.

**The other measured times.**

| time | what a pause did | now |
| --- | --- | --- |
| a fold's | It was added to the date. | The turn bounds it too. |
| how late a first try was | After a suspend, the second try was dated later by the whole leap of the clock. | It is at most what the first try took. |
| a proposal that overran | It halved the next block. | It does not, if the builder notices over two ticks after its turn ended. |
| a round's, and the rest after a block | `Budget.Spend` and `Budget.Rest` cap each by what the round allows. | unchanged |
| a check's | It goes only to the log and the metrics. | unchanged |
| the age of the last block | It lengthens a round by at most a full block's time, out of the slack. | unchanged |
| a relay's gaps and pace | They date and size nothing. One halt sets no gap, and a block in time clears the gaps. A halt among full blocks lowers the pace for three blocks or 10 s, which can only refuse items. | unchanged |

The last four rows come from reading the code.

**Cost.** A builder that suddenly slows down by over four times learns it one draft later. A stall within the bound still counts as slowness: it can shrink a few blocks, and dates none beyond its turn.

**Tests.** `TestAPauseInADraftChangesNoEstimate`, `TestTwoPausesInARowLeaveARoundTimeForItsBlock`, `TestNoEstimateDatesAProposalBeyondItsTurn` and `TestAPauseOrASuspendInOneTryLeavesTheNextAsItWas`.
On real processes, the first case now waits 2.0 s, and nothing expires. The case of four builders waits 6.1 s, as its control does, and nothing expires. Each was run once.
