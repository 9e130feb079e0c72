# Bug 2185: by its ID alone, a pruned item is `unseen` (open)

**Found by** an independent test, on real processes.

**How it shows.** A builder, a relay and a follower all said so. Asked by the item's bytes, they said `pruned`.

**Cause.** `beyond`, in `chain/fate.go`, is true for an expiry of 0.

**Left to try.** Say that the node can't tell without the item, as `needs_body` does, or say which heights were searched.

**Test.** `TestAnItemOfAPrunedBatchIsNotUnseenByItsID`.
