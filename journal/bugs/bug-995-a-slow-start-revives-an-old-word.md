# Bug 995: after a start with a slow clock, an old checkpoint could pass for the operator's word (closed)

**Found by** an independent test of [bug 865](bug-865-a-slow-clock-vouches.md)'s fix, on real processes with a settable clock.

**How it showed.** Every folder was restored. Two builders of four first started 10 minutes slow with no checkpoint, and then with right clocks and a checkpoint from before the backup. They voted, and a final item became `never`.

**Cause.** The start that met the loss was dated by the slow clock, and `chain/origin` kept that date.

**First fix.** That start was dated no earlier than the newest batch that it had or heard of. An earlier `--renew` that was later than every surviving batch still worked again, since no surviving date told it from a new one.

**Fixed.** [The word names the starts that asked for it](../the-operators-word.md), and no date counts. That also ends the case of a word from a fast clock, which a later loss took for a new one.

**Tests.** `TestASlowFirstStartMakesNoEarlierWordWorkAgain`, `TestAWordFromAFastClockExcusesNoLaterLoss` and `TestASlowFirstStartMakesNoOldCheckpointAWordAtTheNext`.

**An attempt that was taken out.** The start's date was saved only once a quorum of builders agreed on the time. The expected failure then did not show, in one run. But a new test with four builders passed with and without the change, and by the code a slow quorum still defeats it.
