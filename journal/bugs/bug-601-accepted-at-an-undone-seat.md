# Bug 601: a relay confirmed items while its own seat could be undone

**Found by** an independent test of the chain, on real processes.

**How it showed.** Three relays of four were down. A new relay joined, by a batch that was decided but not witnessed, and answered `replicated`. Three builders then went back to backups.
The key had no seat on the witnessed branch, so no node took anything from it, and the item's fate was `never` after 97 blocks.

**Cause.** A relay asked whether its key was in the newest roster, and not whether that roster could be undone. Resubmission serves only a key that has left.

**Fix.** A relay is not ready until it knows that the amendment which seated its key is witnessed (`Tally.FirmEpoch`). That covers `logged`, and a new key after `rekey` or `replace`.
It links and pledges meanwhile. Its disk keeps the knowledge, so a restart in a halt does not wait.

**The same mistake elsewhere.** A quorum of the newest roster's builders made an item `replicated`, though their seats could be undone too.
The vouchers must now also be over a third of the witnessed roster, by the same keys (`Collector.outlastsReorg`).

**Tests.** `TestARelayTakesNoItemBeforeItsSeatIsWitnessed` and `TestNoItemIsReplicatedAtBuildersWhoseSeatsAreNotWitnessed`. In the first script the new relay now answers 503.
Four older tests gave a relay a roster that nothing had witnessed. They now tell it that the roster is witnessed, and assert what they did before.

**Cost.** A new key takes no item while finality stalls. Otherwise its batch is witnessed within the 12 ticks that it waits anyway.
A relay that came after genesis, and has lost its disk, is not ready until a quorum of the builders has named a witnessed batch.
When a single builder gets a new key, answers are `unconfirmed` until that is witnessed. Two plays of the outside check already missed their bound there, with 4 and 2 such answers of about 200. They now had 13 and 6, in one run each.

**Tried, and not kept.** The first form went by `Follower.Firmest`, which counts an operator's checkpoint. A renewed checkpoint may name a batch that has no witness.
