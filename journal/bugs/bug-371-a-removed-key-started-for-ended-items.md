# Bug 371: a removed key started for items that had ended

**Found by** `TestARelayWithANewKeyProvesThroughASocketAndItsOldKeyIsDone`.

**Cause.** A removed key may start in order to hand on the unexpired items in its folder's log. Once endings were saved without a checkpoint, an item could be final and still be in the log.

**Fix.** An item whose ending is saved does not count. Nothing was lost or told wrongly.
