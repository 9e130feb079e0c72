# Bug 2187: `roster submit` at a follower calls a granted request rejected (open)

**Found by** an independent test, on real processes.

**How it shows.** With two relays of four paused for 3 s, the command exited with 1 for 12 of 12 requests, and all came into force. An operator who believes that may delete the new key.

**Cause.** The command repeats its request, and excuses a rejection only if the node shows the amendment. A follower passes on the builder's rejection, and shows only final amendments.

**Left to try.** Have a follower say `not_ready` if its upstream calls stale a request that its own roster accepts.

**Test.** `TestAFollowerRejectsNoGrantedRequestThatItDoesNotShow`.
