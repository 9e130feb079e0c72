# Bug 1501: a follower stayed ready while its upstream was behind the chain (closed)

**What happened.** A follower's disk was full for 8 s, so it said 503. Its own follower went on calling items `pending` that had been final for over 5 s,
and ended its list of batches too low. That was on real processes. A builder that covers segments and is behind the chain could have done the same to a follower.

**Why.** A follower takes an open stream for its upstream's word that there is no newer batch. But a node ended its streams only once it had also stopped covering.

**The fix.** A node ends a follower's stream when it is unsure of the chain at two looks, a tick apart. The follower then goes to another upstream, or is not ready.
So in a halt that makes builders say 503, followers say so too. `TestAFollowerIsNotReadyWhileItsUpstreamIsBehindTheChain` guards it.
