# Bug 531: a wiped relay needs a quorum for `replicated` until it knows of a witnessed batch (open)

**Cause.** It is the price of [dating the exit queue by a witnessed batch](../former-builders.md#the-batch-must-be-witnessed). Only a quorum can tell a relay that a batch is witnessed.
So a relay with an empty disk and no recent checkpoint, which reaches between a third and two thirds of the builders, says `unconfirmed`. Its items are carried.

**How it showed.** Seed 23 of the `basic` search failed with that change, with 38% unconfirmed. A builder of three was cut off before any batch was witnessed.
The simulator's genesis had no `time_ms`, which `tidewater genesis` writes for every chain, and which gives a lease at a launch. We dated the simulator's genesis too, and changed nothing else of the run.
A short simulation now has a lease throughout, so it can't show this bug. Nor does a simulated relay keep its witnessed batch across a restart, as a real one does.

**A fix, not built.** Voters could start a seat's 250 s only once they have seen its announcement witnessed. Any batch could then date the queue. That takes a third amendment for each change, or else a timer that each restart would set back.

**Test.** `TestARelayThatStartsInAHaltGoesByTheWitnessedBatchOnItsDisk` expects it.

**Cheaper cures, refuted on paper.** The relay could take the witnessed batch from the same third that vouches, or from its peers, or date the queue by any batch that has a commit.
But the third may be the very builders that have left, all its peers may be hostile, and a commit may be of a replaced batch that lacks the announcement. Each makes `replicated` less sure. [Tentative denials](bug-575-a-restarted-relay-needs-a-quorum.md) don't help, since it is the vouchers that don't count.

**No rule at a relay can do it.** Take two worlds in which a wiped relay hears the same half of the builders, and the same batches. In one, the other half are down. In the other, the newest batch was replaced, and the half that it hears have since left.
The relay gets the same bytes in both, and `replicated` is false in the second.

**The fix above would have to be turned on by the whole network.** It is sound only if every honest voter keeps the new rule, and the relay that needs it hears no quorum, so it can't find out whether they do.
Builders of protocols 7 and 8 don't. So it takes a new field in genesis or a new kind of amendment, and it makes each change of builders wait for the witnesses. We left that unbuilt: `unconfirmed` is true, and a recent checkpoint avoids it.
