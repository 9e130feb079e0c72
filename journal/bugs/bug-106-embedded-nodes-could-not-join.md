# Bug 106: an embedded node could not join, or start once genesis was old

**Found by** the review at 2efa78f, as a suspicion that a test then confirmed.

**How it showed.** It was a suspicion from reading the code, which the test below confirmed. With an empty disk, and genesis older than the trusting period, it stopped and asked for a checkpoint that it had no way to be given. Nor could a new member fetch its admission.

**Cause.** `embed.Config` lacked what `--checkpoint` and `--join` set.

**Fix.** It has `Checkpoint` and `Join`.

**Test.** `TestANodeOfANetworkThatIsOlderThanItsTrustingPeriodStartsFromACheckpoint`, in `embed`. `Join` is only passed on, and is tested through the command.

**Cost.** Two more fields.
