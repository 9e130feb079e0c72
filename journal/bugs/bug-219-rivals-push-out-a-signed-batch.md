# Bug 219: with an embedded engine, 16 rivals pushed out a batch that then became final

**Found by** a tester of the clients.

**How it showed.** An engine vetted and signed a block whose commit took 20 s to come, and vetted a rival each second meanwhile. `Finalize` returned nil, and relays dropped the items and told of them as final.
The batch was nowhere, and every ledger stood still below it: 4 runs of 4, on real processes with no fault.

**Cause.** A builder keeps 16 staged batches for a height, and deleted the oldest for the next. That is safe with the stock engine, where a builder that is locked on a block vets no other. Nothing asked that of another engine.

**Fix.** Only the engine knows what may yet be final, so the builder asks it, by `Turn.Abandoned`. If it abandons none of the 16, `Vet` refuses a new block with `ErrCrowded`, and deletes nothing.
The stock engine is as it was. Deriving the batch again in `Finalize` was not tried, since its segments may have expired by then.

**Cost.** An engine whose rounds can fail must set `Turn.Abandoned`. One that doesn't gets no 17th block at a height until it does, and can only finalize one of the 16. The example sets it.
A `BlockID` is now made from the head's hash, which is the name of a staged file, so that the builder can ask after a restart. Earlier commits of embedded engines no longer verify.

**Tests.** `TestNoRivalPushesOutTheBatchOfASignedBlock` fails if the oldest goes, as before. `TestOnlyAnAbandonedBatchMakesRoomEvenAfterARestart` has the bound and the restart.
The tester's case, with its engine unchanged, lost batch 8 again on the old code, and nothing on the new, which refused 5 rivals of 20.
With an engine that abandons the rivals, all were vetted and nothing was lost, in one run with a kill and one without.

**Attacked** by a tester who did not write it. On real processes an engine signed a block and then vetted 20 to 65 rivals, in four runs: with and without abandoning them, with one builder or two, and twice with a kill. The signed batch was kept each time, could be vetted again after the kill, and the ledgers agreed. Without abandoning, the 17th block and all later ones were refused.
