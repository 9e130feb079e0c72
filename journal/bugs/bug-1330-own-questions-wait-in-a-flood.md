# Bug 1330: a relay's own questions wait in a flood of fates (open)

**Found by** [an independent test](../reviews/review-of-one-question.md), on real processes.

**How it shows.** Strangers ask for 8,000 fates a second, where builders allow 6,000. The answer `replicated` waits for the fate of a copy, and of any new item in a copy's group, so that answer often comes only when its time is up.
It can then call a copy pending, which is [bug 882](bug-882-a-copy-is-pending-through-a-halt.md). A restarted relay also refuses more submissions and stories.

**Cause.** Since relays [ask one question](../one-question.md), nothing sets their own questions apart from their clients'. By reading, an own question can wait in four places:

1. A relay has one inquiry under way, and gives it 2 ticks before it sends another (`askBuilders`).
2. The own question then goes in an inquiry that clients fill to 1,000 questions, and builders serve the smallest first.
3. A link carries one inquiry at a time. Clients' late inquiries keep their links, and a relay that passes inquiries on gives an empty answer while its own link is busy.
4. A builder that has spent its allowance begins no inquiry, however small, until a later tick (`teller.next`). It answers another builder's inquiries in their order.

## Tried

**A lane** gives the own questions an inquiry beside the clients', which ends the first two waits. **Room** lets a builder begin an inquiry of up to 64 questions until it has spent 1.5 times its allowance. [The patch](../results/own-lane.patch) has both, with tests.

On the stage, a relay gets 40 copies, one at a time:

| simulated | median wait for `replicated` | longest |
| --- | --- | --- |
| no flood | 380 ms | 805 ms |
| the flood | 885 ms | 1,635 ms |
| with room alone | 885 ms | 1,635 ms |
| with a lane | 505 ms | 1,555 ms |
| with both, before the lanes took turns | 430 ms | 805 ms |

Real processes did not bear that out. Each row is one run of the review's load, with 4 relays in two shards and 4 builders. Two networks at a time shared four cores of a busy machine.

| real | p99 of `replicated` | first tries that failed in 20 s after two relays restarted | 503s for a story | clients' fates not told in 2 s, of about 18,000 |
| --- | --- | --- | --- | --- |
| 75de33ed, no flood | 0.67 s | 12 of 373 | 26 | 0 |
| 5d0383a8, the flood | 0.63 s | 27 of 395 | 54 | 28 |
| 75de33ed, the flood | 1.90 s | 20 of 370 | 171 | 9 |
| with a lane | 1.91 s | 32 of 387 | 153 | 35 |
| with a lane and room | 1.90 s | 20 of 394 | 74 | 38 |
| with neither, and four times the allowance | 0.71 s | 14 of 373 | 39 | 0 |

So the allowance makes the wait, and the cores don't. A larger allowance is no cure, since it takes only a larger flood. The failed first tries vary too much between single runs to show a difference.

**Why the patch is not in.** It left the p99 as it was, and more clients went without their fates. Room also takes what honest builders leave each other for the inquiries that they have begun.
The real runs were not traced. Their bundles had up to 90 copies, which is more than room admits, and the third wait was left.

**What may cure it.** An inquiry could say whose questions it has, with a line on each link and a part of the allowance for each kind, as searches had.
Strangers can also make a relay ask on its own account, by copies and by asking for the stories of unknown items. So the questions about unknown items would have to count as clients'.

**Test.** `TestAFloodOfFatesHoldsUpNoAnswerToACopy`, on the stage. A fix must be measured on real processes too.
