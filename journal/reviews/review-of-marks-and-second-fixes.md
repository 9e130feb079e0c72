# Review of the testers' marks and fixes

A model that wrote none of them checked the changes of [three](review-of-the-deal-before-the-notice.md) [earlier](review-of-the-word-and-attestations.md) [reviews](review-of-the-call-that-pays.md). All runs were on real processes, on four shared cores, and once each unless a count is given.

## The marks

| mark | verdict |
| --- | --- |
| `one-witness-wiped`, 330 expiries where there were 10 | LOOSER, with cause, and kept. The items' batches can't be dealt, their builders are wiped, and the chain must then wait. 5d0383a8 stayed under 10 only by losing the items. A run had 274 true expiries, and lost no batch. At 20 items/s the cap leaves the halt about 3 s more, and the marks for lost batches and open stories are gone. |
| `stale-relay-first`, 300 late answers where there were none | LOOSER, mostly without cause. 5d0383a8 has 1, 4 and 8, and this code has 38, 47 and 55, so the cap hid [a wait that has grown by 2 s](../bugs/bug-1221-final-waits-for-each-old-batch.md). It is now 20, **and the script fails.** |

## builders-disks

It still fails `stories_end` and `fates_are_told`, and has no mark for them. The last wipe destroys every copy of every batch, and the count of open stories depends on where it falls.

| run | open stories in the last final batch | in the batch that was decided and not final |
| --- | --- | --- |
| 5d0383a8 | 11 | 50. That batch was lost, and 57 of its 103 items were told as `included`. |
| this code | 34 | 91. That batch was lost, and none of its 88 items was told as `included`. |
| this code | 244 | none: it was replaced |
| this code, on busier cores | none; one in an older batch, at a second relay | none: it was replaced |

No answer was false, and no more was lost than before. The loss of the decided batch is what is left of [bug 905](../bugs/bug-905-final-though-never-dealt.md#what-is-left).
But **more stories of a final batch stay open than before,** since a notice alone no longer ends them. That is [bug 576](../bugs/bug-576-a-second-copy-of-a-lost-item.md), which so far named only second relays.

**The judge had gone blind.** It learnt a lost batch's items from relays' stories, which no longer name them. It now takes them from the tags in the notices that the tap sees, and `lost_batches_are_accounted_for` still demands every item.
The tags matched the items of all 199 batches of four runs, with shards, bundles, hostile members and changes of the roster. No run since has left a batch unfetched, so a record was doctored to hide a batch of 329 items:

| | the old judge | the new one |
| --- | --- | --- |
| items that it knew | 93 | 329 |
| a false `expired` of one that no story names | missed | caught |
| a false `included` in that batch | caught | caught |
| a true 404 for such an item's proof, after the decision | a miss of `coverage_verifies` | no miss |

The last row probably explains the earlier review's untraced miss, whose record is gone. It did not come again in three runs. `fates_are_true` now also refuses `never` of such an item. Nobody else has checked this change yet.

## The fixes

| fix | attack | result |
| --- | --- | --- |
| 1220 | Five relays of seven are retired one by one, and the builders are wiped 10 s later. | held. 5d0383a8 lost nine final batches. |
| | The same with a dead and a restarted builder, or with one builder that is killed as the last relay leaves. Three leave while a fourth is paused. Nine leave of twenty, and five more are wiped. | held. 5d0383a8 passed the two of these that it was given, so they show only that nothing broke. |
| the Beat's `since` | `all-wake-ahead`, with a builder that names false and extreme times, claims to be anchored, and proposes and allows any cleared time | held: all 527 items were included, and no answer was false. By reading, `since` can only lower what a proposer asks for, and no voter uses it. |
| 1200 | Snapshots are restored with no trace but the deletion, and the builders are killed three times as they start. | held. Without the fix the old word counted. |
| 1210 to 1212 | 120 names with nonce 0 and equal terms, two payers each, 480 kills, a wiped builder, and a halt that outlasts the items | held: 120 items, and the follower printed each once. Python's call, a full disk and a follower with no chain were not run. |

## By reading

| change | verdict |
| --- | --- |
| `TestAPageOnAnAllowedOriginCallsNoResendSafeOnceThePaymentHasEnded` | Stricter: it has both endings, and the old warning is still demanded after an expiry. |
| `TestAPageOnAnAllowedOriginTakesNoGatewaysAnswerForARelays` | As strict in its checks. `TestAPageOnAnAllowedOriginSignsNoSecondPaymentAfterASilence` still has a failed submission beside a live builder. |
| The audit fails overtaking only after `replicated` | It goes no further than the promise of order: the check of `replicated` is unchanged, and each case that failed is now counted. Overtaking after a fault is not counted, nor was it before. `a-slow-prover-among-many-builders` sends only `logged` items, so it no longer fails if they overtake. |
