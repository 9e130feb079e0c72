# Bug 995: after a start with a slow clock, an old checkpoint can pass for the operator's word (open)

**Found by** an independent test of [bug 865](bug-865-a-slow-clock-vouches.md)'s fix, on real processes with a settable clock.

**How it showed.** Every folder was restored. Two builders of four first started 10 minutes slow with no checkpoint, and then with right clocks and a checkpoint from before the backup. They voted, and a final item became `never`.

**Cause.** The start that met the loss was dated by the slow clock, and `chain/origin` kept that date.

**Fixed in part.** That start is dated no earlier than the newest batch that it has or hears of. So no checkpoint from before that batch counts. In the first case nobody now votes.

**Cost.** If that batch is dated in the future, `--renew` counts only after its date.

**What is left.** An earlier `--renew` that is later than every surviving batch works again, if the slow start did not have it and a later start does. No surviving date tells it from a new one. A word that names the start which it answers would, but checkpoints have no field for that. We did not try it.

**Test.** `TestASlowFirstStartMakesNoOldCheckpointAWordAtTheNext` fails without the fix. `TestASlowFirstStartMakesNoEarlierWordWorkAgain` is expected to fail.

**An attempt that was taken out.** The start's date was saved only once a quorum of builders agreed on the time. The expected failure then did not show, in one run. But a new test with four builders passed with and without the change, and by the code a slow quorum still defeats it.
