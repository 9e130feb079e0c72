# Bug 800: relays said `covered` of a final batch if the chain halted just after it (closed)

**Found by** an independent record of what clients sent and got back, twice, on real processes.

**How it showed.** Builders served a batch as final, and relays said `covered` of its items for 3 to 27 s. Once one builder of two was away, and once all builders' disks were full.

**Cause.** A relay takes a batch as witnessed only on a quorum's word. If builders stop before a quorum has said so, the rest serve the batch, and the relay waits. We showed that on the stage, and did not play the two runs again.

**Fix.** `final` must still wait, since fewer builders may have left. But once over a third have named the batch for six ticks, the relay says 503 `not_ready`, and sends the client to a builder. A submission may still come `after` such an item.
A relay that hears from fewer can't tell this from a batch that nobody has witnessed, and says `covered`, as one that is cut off does.

**Cost.** In such a halt, a client can't read at that relay that the item is `replicated`.

**Test.** `TestARelayCallsNoItemPendingWhoseBatchBuildersServedJustBeforeAHalt`.
