# Bug 631: when a slow line cleared, honest builders banned each other (fixed)

**Found by** an independent test of the relay's core, on real processes.

**How it showed.** A proxy passed one builder's data at half speed for 60 s, and then let its queue drain. The builder banned the other three for 10 minutes, and answered 503 for its pool.

**Cause.** An empty token bucket was an offence. But a bucket counts arrivals, and the line decides when messages arrive. A queue of 20 s held more Haves than their bucket.
Every other bucket has a queue that is long enough too.

**Fix.** A message that finds its bucket empty is not acted on, and ends the link. Nobody is banned, and the message leaves no debt. No other bucket led to a ban.

A hostile peer gains nothing that it lacked. The buckets still belong to its seat, so it gets no more messages acted on than a peer that keeps just within them, and it could always dial again as often as its quota allows.
What it is sent, and how fast it is read, are bounded by seat as before.

**Tests.** `TestAQueueThatDrainsAtOnceEndsItsLinkAndBansNobody` has every bucket. `TestRefusedMessagesAreNotHeldAgainstLaterOnes` is for the debt. Both fail without the fix.
The first case was played again on real processes: no ban, and all four builders served their pools and batches.

**Cost.** A peer that floods is hung up on each time, and no longer kept out. It can cost a node its quota of handshakes and of reading, and it raises no `PeerGuilty` alert. An honest link whose queue drains is made anew.
The attack `repeated-pulls` must now show as a hang-up, where its test asked for a conviction.

**Not built.** A window on Haves and Exports, as Offers have, would keep such a link up. It would not help [twins](bug-603-a-copy-gets-its-relay-banned.md), who share a bucket.
