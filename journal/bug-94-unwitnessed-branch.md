# Bug 94: a batch that was never witnessed can be replaced

**How it showed.** Most relays were cut off while the chain went on. Builders then lost those batches, and made others with the relays that had been away. When the one relay that knew of the first branch came back,
the nodes that it reached raised the alarm for a fork. In `one-witness-wiped` and `one-witness-rolled-back` no batch was final from then on.

**Cause.** No survey can find a batch that only absent nodes know of. And a node stopped for any two notices that contradicted each other, though one branch had been served to clients and the other never could be.

**Fix, in part.** A node ignores a peer's notice that contradicts what is witnessed, unless that peer names as witnessed a batch of another chain. The peer meets the witnessed chain too, and stops and raises the alarm for itself.
In both scenarios, one run each on busy cores, only that relay stopped, and batches were served to the end.

**Tests.** `TestOnlyTheSideThatWasNeverWitnessedStopsForASecondChain`, and the last assertion of `TestARelayRecoversFromABatchThatWasReplacedBeforeItWasWitnessed`. Both fail without the fix.

**Cost.** A fork raises fewer alarms. If more than a tenth of the relays had lost their disks, and the witnesses that are left have restarted, a served batch may be on the branch that is ignored, and only they say so.

**Open.** The relay needs its operator, and the items that only the replaced branch had are lost: about 30 in those runs that a later batch could have had. That is the expected failure of the second test.
A *builder* that returns with the branch can still halt the chain. In `two-builders-rolled-back` the others raised no alarm, but stood still from its return, with a status that said that they were bound to a block.

**Not tried.** To recover by itself a node would have to take back notices, settled cells, amendments and stored batches, and relays would have to keep items until they are witnessed. To prevent it, relays would have to save each block before the vote on it.
