# Bug 2172: after builders' keys have changed, no cure survives the loss of every disk (open)

**Found by** an independent test, on real processes.

**How it shows.** Two builders of four got new keys, and the old ones were destroyed. Then every member's folder was lost. No cure in the guide started the chain, even with a follower that had every batch.

**Cause.** The roster lives only in the nodes' folders. And a chain can go on only from a notice, which a follower can't give to a member.

**Left to try.** Let `--renew` go on from a head whose notice is lost, and let `--join` read a saved history.

**Test.** `TestARenewedCheckpointEndsTheLossOfEveryDiskAfterKeysHaveChanged`.
