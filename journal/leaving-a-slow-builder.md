# Feeds leave a slow builder

**The problem.** [On real machines](where-the-time-goes.md), one builder whose host stole 49% had 15% of all slow pairs. An export's folds are [bound by work](latecomers.md#the-folds-are-bound-by-work), so no tree helps such a builder. It needs fewer feeds.
What it had was `relief`, which halves its feeds once its queues grow, and leaves their segments to the mesh. That keeps six ticks, and not two.

## The design

[The protocol](../docs/protocol/mempool.md#leaving-a-slow-builder) has the steps. They add three flags to a beat, and use the relay's second place, the strangers' places at builders, and the rule that a relay aligns with a stranger who wants it.

| question | answer | why not the other |
| --- | --- | --- |
| What shows that a builder is slow? | The wall time of its export's folds, over its workers | How late its export leaves depends on when feeds land, which a hostile feed chooses. A feed can add only its two inputs to the folds. |
| Who says that a feed has moved? | The feed, to both builders | If the first builder went by the others' exports, any liar could list the feed as its own, and show its segments to that builder alone. And the second would begin two ticks late. |
| Does the feed unlink? | No | A proof that is only checked costs 1 ms, and not 7. The first builder takes over as soon as the second is silent, or the feed is a stray. |
| What if all are slow? | Nobody is asked unless half of the builders have room | Second links would add bytes and checks to a network that has no time. |
| Where does it go? | To the layout's next choice | So a hostile builder gains nothing that it could not by dying. |

A feed whose next builder is hostile is as well off as that builder's own feeds, and tries another as they do. A feed whose next builder has no room stays where it is, with a link that it does not use.

## What it gains

These are [heats](latecomers.md) in the simulator, one run each, with nothing apart. One builder's host takes the given share of the time in which it wants to run. They include the seconds in which the feeds are still leaving.

| a quarter, 20 s | p99 | pairs over 2 ticks | of those, blamed on the slow builder | the median through it | feeds that left |
| --- | --- | --- | --- | --- | --- |
| 55%: feeds stay | 2.08 | 1.32% | 0.22% | 1.39 | |
| 4 leave in a tick | 2.04 | 1.11% | 0.08% | 1.29 | 44 |
| 8 leave in a tick | 2.06 | 1.20% | 0.09% | 1.27 | |
| 70%: feeds stay | 2.89 | 7.06% | 5.73% | 2.15 | |
| 4 in a tick, up to half | 2.43 | 2.66% | 1.41% | 1.58 | 50 |
| up to three quarters | 2.42 | 2.47% | 1.17% | 1.48 | |
| and 8 in a tick | 2.37 | 2.30% | 1.05% | 1.44 | |

A move costs its feed two or three ticks at the wrong phase, so haste pays only where the builder is very slow.

| with forwarding too, and 4 in a tick | neither | both |
| --- | --- | --- |
| full size, 12 s, one builder at 60%: p99; pairs over 2 ticks | 2.50; 3.07% | 2.29; 2.03% |
| there, blamed on the slow builder | 1.27% | 0.58% |
| there, a builder's cores; its most feeds; its most MB/s in | 2.15; 100; 25.6 | 2.17; 115; 27.3 |
| `sharded-hostile-builders` at half size, 9 s: p99; the worst judged pair | 3.27; 6.07 | 3.20; 5.82 |

At full size seven more builders, which lose 30 to 40%, each sent away 4 to 39 feeds.

On 11 real machines, with 264 relays and one builder of three held to 3 cores, another builder went from 88 feeds to 106, and all five promises held. The p99 with nothing apart was 1.74 without leaving and 1.77 with it.
Hosts stole more in the second run, which was void. So that pair shows that feeds move on real processes, and no gain.

## A robbed builder loses nearly all

Those rules stop when the folds fit again. But in a later run on real machines, which had none of them, builders that lost 41 and 71% stalled in their loops and on their links too, whatever they folded.
The second of those had halved its feeds and left them to the mesh, and still read the others' exports too late. That probably explains the slow pairs that came by the mesh with no direct way: they came in one phase of the tick, and that builder exported a ninth of its share.
So a builder whose folds take 1.9 times their price, or that sheds, sends away 16 feeds a tick until 4 are left, and stops taking their proofs. Those 4 go on showing how slow it is.

| a quarter, 20 s, with the relays' shorter folds | p99 | pairs over 2 ticks | blamed on the slow builder | all but 4 had left after |
| --- | --- | --- | --- | --- |
| 55% | 1.96 | 0.85% | 0.03% | 6 s |
| 70% | 2.32 | 1.85% | 0.84% | 5 s |
| 80%: by the load alone, up to three quarters | 2.37 | 2.34% | | |
| 80%: robbed too, by the learnt price | 2.22 | 1.64% | 0.45% | |

What is left is from the seconds in which the feeds leave. **A wrong guess:** we first divided by the price that the builder learns. That price rises with what its host steals, so at 70% the folds seemed to take 1.07 times their price, and the feeds came back.

| `sharded-hostile-builders` at half size, 9 s, with the relays' shorter folds | p99 | late pairs | the worst judged pair |
| --- | --- | --- | --- |
| no forwarding, and feeds stay | 3.27 | 185 | 6.42 |
| as it is | 3.28 | 184 | 6.52 |
| one builder at 65%: feeds stay | 3.36 | 171 | 8.78 |
| as it is, at two commits | 3.30; 3.52 | 159; 182 | 6.42; 6.48 |

All five break promise 3, each first with the same item of a busy relay, sent just before the attack began. [A review](reviews/review-of-exports-and-the-quiet-mesh.md) later traced such items to relays that rest from the mesh, and cured its own heats.

## Not built then: cumulative exports

[They have been tried since.](a-robbed-builders-pairs.md#cumulative-exports)

If each export took in the last one, builders would need no aggregate, and a proposer would fold 40 proofs. The aggregate costs 0.16 core of a builder's 2.2, where 4 are allowed, and an aligned builder folds it while no export needs the cores.
Leaving it out altogether gained 0.04 tick in an earlier heat, which bounds the gain. With 1 s blocks a proposer would fold 40 inputs for 80, which is about 30 ms on 8 cores.
Against that, each export would have to name the heads of up to 400 older rows, and a builder that had missed one export could open none of the later ones' older rows. So latecomers and slow builders came first.
