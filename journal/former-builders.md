# Former builders and `replicated`

**Problem.** The fault model lets former builders do anything, short of a quorum that lies and isolates a node. But over a third of a relay's last known builders could leave, isolate it, and vouch for items that they did not keep.
The relay then said `replicated` of an item that only it had, for up to the trusting period of 14 days. [A review](reviews/review-of-replicas.md) found that by reading, and
`TestFormerBuildersShortOfAQuorumMakeNothingReplicatedOnceTheRosterIsStale` confirmed it.

**No design keeps both promises whole.** A relay that reaches over a third of the builders, honest and up, owes `replicated`. Take two worlds, in each of which a relay hears half of its builders and no new batch.

1. The other half are down. The relay owes `replicated`.
2. The half that it hears were removed a moment ago, and send just what they would have sent in the first world. The relay must not say `replicated`.

The relay gets the same bytes at the same times, so it gives the same answer. Only the removal could differ, by waiting for every relay to hear of it. One dead relay would then keep a hostile builder in its seat.

| option | wrong answers are possible | what it refuses | verdict |
| --- | --- | --- | --- |
| As it was | for 14 days after a removal | nothing | Too long to ask a removed builder to be honest. |
| Always a quorum's vouchers | never | everything in a halt, and on each side of an even cut | The healthy answer would also wait for the 27th builder of 40, not the 14th. Not built. |
| A third, while a quorum has spoken within a few ticks | for those ticks | the same | A removal can be final that soon, so it closes no more in principle. Every pledge would need a nonce. Not built. |
| A third while the newest batch is at most 130 s old, and otherwise a quorum | for 130 s | only after 130 s of a halt or cut, with under a quorum in reach | Chosen. |

**Why 130 s.** It is the horizon: the longest life of an item, and a little more. A builder that leaves answers for its earlier vouchers until their items end, so it is relied on for that long already.
And after so long a halt, every item from before it has expired.

**Why it holds after that.** Former builders short of a quorum can make no batch, so the relay's newest one is from no later than their leaving. Its age is taken by [a quorum's time](bugs/bug-280-a-slow-clock-ends-a-wiped-relays-doubt.md),
so a slow clock does not prolong it. One of a quorum is honest, and hands the item on.

**Two more answers rested on that third.** A relay took a denial, and so gave a 404 or ended a story, and took a batch as final, on the word of over a third of the builders that it knew.
Both now follow the same rule. `TestNorDoTheyMakeARelayDenyAnItem` and `TestAnOldBatchIsFinalAtARelayOnlyOnAQuorumsWord` fail without it.

**Cost.** No byte and no wait in a healthy network: one comparison for each segment that has enough vouchers.

**What is left.** Both promises are narrowed. For 130 s a former builder must count as a present one, and a relay whose machine was suspended with both clocks stopped adds that time.
A relay that no quorum has answered since its start goes by its own clock, and so adds that clock's error. A first version had it need a quorum of vouchers. Four tests then failed, rightly: a relay that starts with half of the builders up owes `replicated`, and the two worlds above look alike to it too.
After 130 s, a relay that reaches between a third and two thirds of the builders says `unconfirmed`, and learns of no more final batches. The audit does not excuse that.

**A reviewer's objection, unanswered.** The two promises do conflict, but only one of them need give way. Always asking for a quorum would cost time and no right answer, so the 130 s are a choice, and a miss of the fault model as it was set.
One former builder beside 13 hostile ones is enough. `Tally.Attest` also still trusts a third of a stale roster.
