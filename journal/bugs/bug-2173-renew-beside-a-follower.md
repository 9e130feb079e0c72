# Bug 2173: with `--join FOLLOWER`, `--renew` names a batch that no member can reach (open)

**Found by** an independent test, on real processes.

**How it shows.** Builders waited for the notice of the follower's newest batch, and the guide's cure for that wait led to the same checkpoint again.

**Cause.** A node believes the newest head that `--join` shows, and makes `renewable` from that belief, though it lacks that batch's notice.

**Left to try.** That of [bug 2172](bug-2172-every-disk-after-new-keys.md), or make `renewable` from a batch whose notice the node has.

**Test.** `TestARenewedCheckpointEndsARestoreWhereMembersJoinThroughAFollower`.
