# Bug 52: nodes that had not caught up answered as if they had

**Found by** the review at 2efa78f.

**The commands.** At a relay with an empty disk, `tidewater checkpoint` printed one of height 0, and `tidewater roster` listed a removed relay. Neither asked whether the node had caught up.
Now `checkpoint`, `roster` and `roster history` fail at a node that is not ready, and a checkpoint is of a witnessed batch. `/v1/roster` still answers, for `--join`, but has no `tip` until the node knows that its amendments are witnessed.
`TestARelayThatHasNotCaughtUpGivesNoCheckpointAndNoRoster` shows it. The cost is that a node with no peer gives no checkpoint, but for `--renew`.

**Attacked.** Someone who did not write it took the fix out of `roster`, and the test failed: it printed the roster of genesis.
