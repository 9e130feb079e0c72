# A second review of fates, order and the exit queue

Another reader who wrote none of this code went over it after [the first](review-of-fates-and-order.md), and over that review's fixes. Each find has a small deterministic test, which failed before its fix. Nothing here ran under load, or on whole processes.

## Finds

| bug | what happened | fix | test |
| --- | --- | --- | --- |
| 490 | A relay called an included item `unseen`. A quorum had to speak, but a former builder and the hostile third could make it up with honest builders that said `final`. | Those don't count towards `unseen` or `pruned`. | `TestABuilderThatSaysIncludedMakesUpNoQuorumForUnseen` |
| 491 | After a restart with no notices in reach, a relay's new items could overtake its pending ones. It took an included segment for one that the crash had lost, and so linked to nothing behind it. | It thinks that of a segment from before its checkpoint only if its notices go back that far. | `TestARestartKeepsOrderBehindAnIncludedSegment` |
| 492 | Rivals that link to nothing are in no block, so 20 ticks of them piled up. They were then bequeathed as if vouched for, and a twin's `replicated` items expired behind them. | A segment that waits for a link ranks as unvouched. | `TestRivalsThatLinkToNothingHoldUpNothingThatWasVouchedFor` |
| 493 | With no chain, genesis says `ordered` and segments have no links. Relays took `after=` all the same. | They reject it. | `TestANetworkWithNoChainPromisesNoOrder` |
| [464](../bugs/bug-464-a-slow-clock-hid-a-second-history.md) | A clock that stays slow is within the fault model, and still misled a new node. | The node does not go on beside a change in its future. | `TestANewNodeThatIsShownAChangeOfBuildersInItsFutureIsNotReady` |
| [469](../bugs/bug-469-a-tag-matched-across-two.md) | A builder that had yet to fetch a batch said `included` by a tag. | It tells no fate. | `TestAnItemOfABatchThatIsGoneIsNeverCalledNever` |
| [405](../bugs/bug-405-many-orphans-are-late.md) | A twin's `replicated` items expire behind a burst of hostile rivals. | **None.** | `TestABurstOfRivalsOutlastsNothingThatWasVouchedFor` is expected to fail. |

These are the ticks until a twin's segment was included, in virtual time, with 3 hostile relays, 4 builders, and one holder that has no turn:

| ticks of attack before it | 8 | 14 | 20 | 30 | 42 |
| --- | --- | --- | --- | --- | --- |
| plain rivals | 18 | 16 | 10 | 8 | 8 |
| rivals that link to nothing | 6 | 6 | 38 | 32 | 20 |
| the same, after the fix of bug 492 | 6 | 6 | 6 | 8 | 8 |

## Only read, and nothing found

- A link is a distance and a time, not a hash, so none can collide. No tick is short enough for a segment to outlive a link's reach.
- A ledger that has skipped a batch only allows more. So its proposal may fail a round, and no two ledgers derive different heads by links.
- Segments that link to nothing can fill a pool, but a relay within its part of the pool still accepts. Their cost in memory and in a proposer's time was not measured.
- Sifts, recalled bundles, prefolds, deputies, wants that expire, a crowded relay's shedding of peers, resubmission, the Go wallet's `SendInOrder`, and the fixes of bugs 463, 470 and 475.
- A thief that changes its key stays in the place that the builders gave its seat in the exit queue.

Not tried: a builder's shedding, and the Python wallet.

## Read, and left

- A former builder and the hostile third can still have a relay say `pending` of an item that is included, or that nobody has. No count tells that from an item on its way. It is not final.
- A relay dates the exit queue by its tip, which need not be witnessed. A replacing branch is dated later, so its announcement is too. Two branches that grow by turns might break that; no test was built.
- A relay may crash, get back a segment whose predecessor is lost, save it, and restart again with no notices in reach. Since the fix of bug 491 its new items then wait for that link, as `logged`.

## Wrong guesses

- That a relay's restart alone would show bug 491. Its peers' notices mended it, so they had to restart too.
- That bug 305's own test would show bug 492 once its rivals had links. Two builders of four hold each twin's segment there, which ranks it first.
