# A busy relay that has just started

Vouchers and fates have since [taken the place of sifts and searches](one-question.md).

**The problem.** No relay can tell an old disk from its latest, so after a start it can't know that an item is new. With shards it lacks the other shards' tags too.
It takes such an item blind, and says `replicated` only once builders have denied that a batch has it. A search clears 64 items, and a relay has a few in a tick.
`large-faults` restarts a third of the relays. In a simulated stand-in with 640 relays, 3.9% of all requests for `replicated` ended `unconfirmed`, nearly all at those relays. The bound is 1%.

| option | verdict |
| --- | --- |
| Say `replicated` with an undecided story | No. The relay would answer before it has caught up: see [bug 19](bugs/bug-19-expired-of-an-included-item.md). |
| Fetch all shards' tags | Not built. They are 48 MB for a minute of this load, at each of 1,300 relays. |
| Let a voucher also say that its segment's items are new | Not built. It costs no message and no wait. But it needs a quorum of vouchers where a third is carried quickly, and a second way to trust a denial. |
| Search by a segment's name | Not built. It can begin only once builders have the segment, which is a second into the client's two. |
| **Search for thousands of IDs, and deny them in 64 groups** | Kept. The denials, their tags and their quorum are the ordinary ones, and no larger. |

A sift goes by the lines for fates, whose queue at a builder is fair and bounded. One included item spoils its group, which ordinary searches then see to.
A quarter of that stand-in then had no `unconfirmed` after the restart.

**Not measured:** sifts on real processes. At 100,000 items a second a builder may be asked for 60,000 lookups a second, and the simulator charges nothing for one.
Clients' questions about fates share that allowance with sifts.
