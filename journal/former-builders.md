# Former builders and `replicated`

**Problem.** The fault model lets former builders do anything, short of a quorum that lies and isolates a node. But over a third of a relay's last known builders could leave, isolate it, and vouch for items that they did not keep.
The relay then said `replicated` of an item that only it had. One former builder beside 13 hostile ones of 40 was enough. A 404, `final` and `Tally.Attest` rested on the same third. [A review](reviews/review-of-replicas.md) found that by reading.

**Something must wait.** A relay that reaches over a third of the builders, honest and up, owes `replicated`. Take two worlds, in each of which a relay hears half of its builders and no new batch.

1. The other half are down. The relay owes `replicated`.
2. The half that it hears were removed a moment ago, and send just what they would have sent in the first world. The relay must not say `replicated`.

The relay gets the same bytes at the same times, so it gives the same answer. Either that answer waits for a quorum, or the removal waits.

## The first attempt

| option | wrong answers are possible | what it refuses | verdict |
| --- | --- | --- | --- |
| As it was | for 14 days after a removal | nothing | Too long to ask a removed builder to be honest. |
| Always a quorum's vouchers | never | everything in a halt, and on each side of an even cut | The healthy answer would also wait for the 27th builder of 40, not the 14th. Not built. |
| A third, while a quorum has spoken within a few ticks | for those ticks | the same | A removal can be final that soon, so it closes no more in principle. Every pledge would need a nonce. Not built. |
| A third while the newest batch is at most 130 s old, and otherwise a quorum | for 130 s | only after 130 s of a halt or cut, with under a quorum in reach | Built first, and replaced: see below. |

It took for granted that a removal can wait only for every relay, and so missed the lease. It left a window of 130 s, and an endless one for a relay that restarted with a slow clock.

## The exit queue

| option | wrong answers are possible | cost | verdict |
| --- | --- | --- | --- |
| Unseat at once, and call the builder former only 130 s later | as before | none | It only renames the window. |
| A lease by the relay's clock, and a queue as long | if both of its clocks stand still, as in a frozen virtual machine | a relay that starts in a halt has no lease | The fault model allows any relay's clock to be wrong. |
| A queue that ends early, once every relay has pledged the announcement | at one of two processes with one key, when the other pledges; and on an old disk that has forgotten its pledge | at 4,000 relays one is always dead, so it would seldom end early | The fault model allows both. Leases for each life don't help, since a restart looks like a clone. |
| **A queue, and a lease by the item's own expiry** | never | a change of builders takes 256 s | Chosen. |

The first three were refuted on paper, and not built.

**The rule.** A batch of date T shows which seats are in the queue. No other changes hands before T + 250 s. So if a segment expires by then, over a third of those others include an honest builder that has its seat for as long as the item lives.
The relay compares two numbers that are both signed, and reads no clock. A frozen, restored or doubled relay has an older T, which only makes it ask for a quorum sooner. An item that has expired in truth is owed no copy.

**Why 250 s.** An item of the longest life still gets `replicated` from a third after 130 s of a halt, as before. A shorter item gets it for longer.

**Added builders matter too.** Two of seven may be hostile, and both may be among the four that a relay knows. So filling a seat goes through the queue, and a queued vacant seat counts towards the total.

**`final`, 404 and `Attest` always take a quorum.** Those answers have no expiry to lease by. None is on the way to `replicated`, and the chain needs a quorum anyway. A builder that takes others' word for `final` needs a quorum too, or with under four builders all the others.
A builder that gathers denials can't check their tags, so it now waits a tick beyond the first quorum, unless all have answered.

Two things that we changed at first had to go back, since fault tests failed:

- **A quorum for "an honest builder has dealt this batch".** `final` then stalled with one silent builder and one whose relays took no piece. A lie there can cost pieces, on which the fault model is conditional, but no answer: the builder has counted the pledges itself.
- **A quorum's denials before `replicated` at a relay that has just started.** It then confirmed nothing in a halt. Now a third's denials end the client's wait, and the story stays `undecided`, which is true whoever lies.
  That alone left 10% unconfirmed in `seed-7773-late-refusals` (simulated). We blamed the lab's genesis, which has no `time_ms`, and dating it changed nothing. Each item waited for a search of its own, and each search for a builder that was cut off. Now one search serves for later items too.

**Cost.** No byte and no wait for `replicated` in a healthy network. A stolen builder's key votes for 256 s more, as one of the hostile third. A relay that reaches under a quorum says 503 in place of 404, and learns of no more final batches.
`no_exit_queue` in genesis takes the other sound choice: changes at once, and always a quorum. The tests of the handover itself use it.

**Tests.** `TestNoBuildersSeatChangesHandsWithinTheExitDelay` and, on whole nodes, `TestABuilderKeepsItsSeatForTheExitDelay` are the chain's half. `internal/machine/relay/former_test.go` and `TestABatchIsFinalAtARelayOnlyOnAQuorumsWord` are the relay's.
On real processes with a default genesis, `roster submit` seated a fifth builder in 260 s (one run).

## The batch must be witnessed

The lease first ran from the relay's newest batch. Suppose that builders decide an announcement, forget it, decide a later batch without it, and forget that too. A survey may then find the first again.
A relay that has the second would count on the leaver for longer than the queue keeps it. We showed only the relay's half: it said `replicated` on such a lease (`TestABatchThatIsNotWitnessedDoesNotDateTheExitQueue`). No test plays both reorgs.

The lease now runs from genesis, a checkpoint or a witnessed batch. There is none while a new builder's seat is not witnessed, since a reorg announces nothing.
That shortens the 130 s by a block or two. A relay that comes back on an empty disk, and reaches no quorum, no longer says `replicated` in a network that is over a few minutes old.

**What is left** is the fault model's edge: liars, former and present, that together are a quorum of a roster which the node trusts. They can sign batches too.
