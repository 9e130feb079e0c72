# A review of the replicas and the two acknowledgements

By a reviewer who wrote none of the code. The review is a model's, and so are its four fixes, which nobody else has reviewed.
The machine was shared and overloaded, so only loss and wrong answers were judged.

## Four losses, all fixed

| how an acknowledged item was lost | found by | the fix | test, which fails without it |
| --- | --- | --- | --- |
| A relay answered 202, and heard of its removal before the item was in a segment. It made no more segments, and only a segment can be bequeathed. The same went for all that its log held after a crash. | Real processes: `removed-while-cut-off` and `removed-with-two-peers` each lost 1 of about 16. | A removed relay puts such items in void segments, and starts for its log's sake too. | `TestARemovedRelayHandsOnWhatItHadOnlyLogged`, `TestARemovedRelayStartsToHandOnWhatOnlyItsLogHas` |
| A relay said `replicated` for a batch that was not witnessed, with no vouchers. A voter need have no replica, and deletes a batch that is replaced. | Reading. The test plays the replacement as a restart without the batch. | Only a witnessed batch counts. An item that got no vouchers is told about 2 s later. | `TestABatchThatMayBeReplacedMakesNoItemReplicated` |
| A builder stopped offering an orphan once an heir's segment was live. If that turned out void before it was synced, no record answered for the items. | Reading. | It stops once the heir's segment is synced. | `TestAnOrphanIsOfferedAgainIfItsHeirsSegmentGoesBeforeItIsSynced` |
| Relays and two builders of four were 200 s ahead, and then mended. Builders deleted the replica after 120 s, before its row came. Leads of 30 and 100 s lost nothing. | Reading. | A replica that has not expired stays for up to 11 minutes more. It holds the log's front meanwhile: up to 13 GB at the rating, by calculation. | `TestWhatFastClocksVouchedForIsKeptUntilItsRowComes` |

## What can't be mended

Over a third of a relay's last known builders can have left, and lie, and isolate it. They then make it say `replicated` of an item that only it has, though they are no quorum.
It must answer so in a halt, which looks the same. The fault model now says that. This is by reading.

A `logged` item is still gone if its removed relay never runs again, and a salvage still takes time: [bug 38](../bugs/bug-38-removed-while-cut-off.md).

## The record

A recorder that shares only the power-cut disk with `conformance/` sent 40 items a second to real processes: half for each acknowledgement, with resends and forged proofs, while it asked for stories. Each round ended as an answer came, with a power cut at every node.

- **Narrow.** All but just enough builders were paused, or their syncs hung, so the vouchers' makers were known. All of those but one lost their disks, and so did every relay that had answered.
- **Wide.** Every relay lost its disk, and one builder fewer than must vouch.
- **Logged.** Every builder's syncs hung, and no disk was lost.
- **Churn.** Nodes were killed, lost power or had syncs fail, a few at a time.

In some rounds the survivor lost power again as it read its log back.

| builders, shards, seed | rounds | answers of 200 | of 202 | included | lost, included twice or wrongly answered | 202, and gone with its relay's disk |
| --- | --- | --- | --- | --- | --- | --- |
| 4, 1, 77310 | 5 | 943 | 1,030 | 1,871 | 0 | 13 |
| 7, 2, 55023 | 6 | 1,369 | 1,493 | 2,703 | 0 | 21 |
| 4, 2, 31982 | 6 | 1,347 | 1,418 | 2,593 | 0 | 42 |
| 7, 1, 66141 | 5 | 731 | 871 | 1,602 | 0 | 7 |

The first two were before the fixes, the third after three of them, and the last after all. The recorder does not hold a 202 against a relay whose disk went within 30 s of it.

`conformance/run` played 21 scripts on disks, replicas, power, the roster and twins, with seed 90417. Two lost an item, as above. Two more had too many `unconfirmed`, which is [bug 240](../bugs/bug-240-too-many-unconfirmed.md), and three had no verdict on timing.
After the first three fixes, seven were played with that seed, those two among them, and broke nothing. After all four, six with seed 41877 broke nothing, and two of those had no verdict on timing.
In several scripts some items expired before any batch owed them a place, which the judges allow: 590 in `churn-builders-disks`, where the chain stands still. In `twin-relays` the second process accepted nothing, so twins were not really tried on processes.

## Attacks that found nothing

| attack | how | why it fails |
| --- | --- | --- |
| a power cut while the log is pruned, with writes that fail | `TestNoPowerCutWhileReplicasArePrunedLosesOneThatIsNeeded` | Only spent files go, and none is written after a failure. |
| 8 relays of 10 removed in a halt, at 90% of the rating, and then dead | once, in virtual time | All 1,440 replicated items, with lives of 60 s, came again. Shorter lives are bug 38. |
| forged, replayed or reflected vouchers; a twin's digest | read, with the authors' tests | The tag binds the digest, under a secret that binds the network, both seats and the relay's key. Relays make no vouchers. |
| a wiped builder counted twice; one that has left | read | A tally has a bit for each seat, which a new key clears. |
| a downgrade or substitution in the exchange of secrets | read | There is one suite. Each envelope is signed for the pair, and checked against the roster's member key. |
| a secret from X25519 alone | read | Every seed is a separate hash of the node's key, and the mask is X-Wing's. |
| a voucher after a failed sync, or for another version | read; the recorder's failing syncs | Only a sync's success is reported, and the digest is compared again. |
| a resend of a logged item | read, with `TestNeitherWaitingNorResendingCostsARelayAnyWork` | It costs no check, sync or dial. Just after a restart it can cost a search of the tags. |

## Not tried

- **Flooding heirs.** By reading, hostile origins with many orphans in one shard can fill a bequest before a large honest segment has its turn. Their credit bounds that, and it was not measured.
- Hostile builders, wrong clocks and a replaced batch on real processes; more than 17 nodes in the recorder; any load near the rating.

## A second reading, of these fixes

Another model that wrote none of the code read the four fixes, and ran nothing. Three were right. **The fix for fast clocks held only if they were mended within 120 s.** After that the builders took the item for expired, and deleted its replica.
`TestItIsKeptThoughThoseClocksHaveTakenItForExpired` confirmed it. A builder can't tell that case from a halt, so with a chain it now keeps every replica that no witnessed batch has ended for 13 minutes.
That raises the log in a long halt from 2.2 GB to 14 GB at the rating, by calculation. No log of that size has been read back.

It also found a case of bug 38 that is not mended, and has no test: a relay that is replaced while stopped, and has only logged items, won't start to hand them on (`hasEstate`).
