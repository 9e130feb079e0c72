# Bug 68: pings, gossip and repeated requests were outside any budget

**Found by** the review at 2efa78f.

**How it showed.** One hostile builder took a core with pings, and drew 400 MB of votes with 4 KB. One relay's repeated request spent a builder's handshakes, so that a restarted builder didn't vote.

**Cause.** Only whole messages were charged, only as they came in, and each request made a builder dial all the others.

**Fix.** Each packet of a consensus stream is charged, and a ping for its answer too. A packet or a message with fields that mean nothing ends the stream. What gossip sends has a budget of its own.
A builder passes on holders' requests once in two ticks, after a burst of 16, and a quorum's likewise.

**Tests.** `TestPingsAreWithinABuildersShare`, `TestGossipIsWithinABuildersShare` and `TestRepeatedRequestsSpendLittleOfABuildersHandshakes`, in `internal/world/engine/comet`.
On real processes, pings took a builder from 0.04 of a core to 0.05. Under 120 requests a second, both restarted builders voted again.

**Cost.** With 40 builders, one sends another 3.2 MB/s after the first 6.4 MB, which is the rate at which the other would read. During a flood, an honest holder's request may wait for the turn of the builder that it was given to.

**Tried first.** At 512 bytes for each ping, they still took 0.42 of a core: the answer is a write of its own.

**Attacked.** Someone who did not write it read CometBFT's gossip for a loop or a send that no budget covers, and found none. No new attack was run.
