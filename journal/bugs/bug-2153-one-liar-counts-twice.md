# Bug 2153: one liar under two host names counted twice (open in part)

**Found by** [a review](../reviews/review-of-the-call-that-pays.md), on real processes.

**How it showed.** On ten seats, `127.0.0.1` and `localhost` made the call that pays say "not paid" of an included item. A follower that was given as a relay was counted as one.

**Cause.** Votes were counted by the text of their addresses.

**Fix.** An answer about fates names its node's seat. A wallet counts each seat once, and each server that its connections reach once, whatever seats that server names. A follower, or a node of another kind, counts only if it is trusted. Only nodes that agree are compared, so a liar can't take an honest node's vote by naming its seat. With too few members the call stops, as undecided.

**Cost.** Host names that share one server, port and path are one node. **What is left:** a liar with two servers, whose addresses the user has both given, can name two seats. Only signed answers could show that, and Python has no library to check them.

**Tests.** `TestOnlyDistinctMembersEndAPayment`, `TestALiarThatNamesTwoSeatsAtOnePlaceCountsOnce`, `TestAFollowerThatIsNotTrustedIssuesNothing`, and their twins in Python. `TestALiarWithTwoServersCountsOnce` is expected to fail.
