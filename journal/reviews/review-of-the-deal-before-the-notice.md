# Review of the deal before the notice

A model that wrote none of it tested the fixes of bugs [905](../bugs/bug-905-final-though-never-dealt.md), 18 and 733. All runs were on real processes with the `free` prover, on four shared cores, and once each unless it says otherwise.

## Attacks

One relay kept its disk and took items throughout. At the end each `replicated` item had to be `included`, and served by a builder at that height.

| relays, builders | faults | result |
| --- | --- | --- |
| 3, 1; 9, 1; 6, 4 | Twice: at least half of the relays are killed, most or all builders and some relays are wiped, and all return in a random order. | held |
| 5, 1; 4, 4 | The other relays' disks, or all, are full while the builders are wiped. | held |
| 3, 1; 2, 1 | Two relays move, or five join in two requests, all through a relay. After the joins the builder is wiped. | held |
| 6, 1 | Five relays are away for 84 s, under more than a rating of 50. | held: the only refusal was `over_rating`, and all 5,807 items were included. The pool reached 4,601 items and did not fill. |
| 6, 4 | An upgrade from 5d0383a8, with items pending and six batches decided and not dealt | held |
| 6, 1 | The same, and the builder is wiped. | 20 items were lost, by the notices that the old release had shown. No story said `included`. |
| 6, 1 | Three relays are away, so batches are dealt and not final. The builder and two of the other relays are wiped. | **20 items were lost with no hostile node,** and stayed `undecided`. That is what is left of bug 905. |
| 7, 4 | Six relays are retired, and then the builders are wiped. | **Final batches were lost:** [bug 1220](../bugs/bug-1220-pieces-leave-with-their-relays.md), mended. `final` then stood for over a minute: [bug 1221](../bugs/bug-1221-final-waits-for-each-old-batch.md). |

**The argument on a hostile builder** was only read, and stands. With a quorum q of n and f hostile, the builders that are left number at most n − q + f, which is under q. It shows that the item can't be saved. It does not show that the story can't end, and it says nothing of the case above.

**`deploy/roll.sh --wait`** held. A bit was flipped in an old batch, with its size and date kept, and a plain `/syncz` passed. Four times the script returned after 8 to 10 s, with the file mended. With no good copy left it went on waiting.

## The outside check

**`one-witness-wiped`.** The wiped builders wait 28 s for the one relay that is cut off. They must: the other five could be on old disks that don't show, and the sixth have the only trace of a final batch. So no block can be dated from 7 s to 62 s.
The 268 to 306 items that expire have their expiries from 45 to 64 s, and nearly all lived 40 to 50 s. A default life would have saved them. At 5d0383a8 the same run had 190 items in a batch that nobody could fetch and 255 barred, and no mark counted those.

Their stories were late by more than they had to be, which is [mended](../bugs/bug-13-all-clocks-ahead.md). The mark was then replaced.

| kind of miss | cap before | cap now | seen in two runs with that mend |
| --- | --- | --- | --- |
| an item expires in the halt | 10 | 330, and it must show | 279, 268 |
| ended late | 400 | 300 | 218, 244 |
| never ended | 200 | none | 0 |
| in doubt of a lost batch, or probably in one | 25 | none | 0 |
| in all | 635 | 630 | |

So the grave caps rose from 35 to 330, for true answers of `expired`.

**`stale-relay-first`** is bug 1221, and has a new mark for lateness.

**`builders-disks` fails, and was not mended or marked.** So does 5d0383a8 under its own checker. Both break `stories_end`, `fates_are_told` and `lost_batches_are_accounted_for`. Every piece is deleted there, and the newest batch is lost.
205 stories now stay 503, against 48. The last of those checks asks relays to name the items of that lost batch, which they now refuse to do by design: they named none of 91, against 73 of 94. One `coverage_verifies` miss was not traced. Two more runs were starved of cores.

**The trick `deny`** can't read a Beat that has `applied`, as those between builders do: `writing.Beat.read` raises. So by reading, its false Beats reach only relays. That was left as it is.

## Changed tests

Each of the three parts of the fix was undone in turn, and its tests failed.

| test | verdict |
| --- | --- |
| `TestALostBatchHoldsUpNoLaterDealAndIsNotInTheHistory` | It asks for the opposite of the expected failure that it replaces, with cause: that one would have stopped `final` for good. The loss is now marked on whole nodes, where a client sees it. |
| `TestABatchIsNotFinalUntilRelaysCanRebuildIt` | Stricter on notices. It no longer shows that pledges alone don't suffice, but `TestABatchIsWitnessedOnlyOnceAnHonestBuilderHasDealtIt` failed when that rule was taken out. |
| `TestRelaysHeadsLinkTheirPiecesToATipThatWasNeverDealt` | As strict, by reading: the relays have the same notices and no pieces. |
| `TestOneRelayOfThreeWitnessesNothing`, `TestARelayRecoversFromABatchThatWasReplacedBeforeItWasWitnessed` | As strict. Both failed when one relay's pledge was made enough. |
| `TestARelayThatMeetsASecondWitnessedBranchStopsUntilItsOperatorChooses` | As strict, by reading: the same assertions, from a tip that is still above what is witnessed. |
| `TestAReplicatedItemThatProposersHoldIsOwedThoughItsRelayStaysDead` | Stricter: the violation must now fail a void run too. It failed when the rule was taken out. |
