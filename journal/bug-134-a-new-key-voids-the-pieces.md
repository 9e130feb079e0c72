# Bug 134: a builder's change of key voided its pieces (open in part)

**Found by** a tester of the operator's tools. Each builder changed its key by the guide, and 20 s later their disks were lost. Every batch from before the first change was gone, though every relay had its pieces.

**Cause.** A piece is sealed with a secret from the builder's key, so the next key could open none. Nothing dealt them again.

**Fix.** That of [bug 133](bug-133-pieces-never-dealt-again.md): the new life finds other seals at its relays, and replaces those pieces. `TestABuildersNextKeyReplacesThePiecesOfItsLast` shows it. In the tester's run with one builder, none of 45 batches is now lost, where 16 of 40 were.

**Cost.** All of its pieces are sent again. They are void until then, which by arithmetic is a minute or two at the rating. Other builders' pieces stand in meanwhile, if keys are changed one at a time. A lone builder has only its disk for that long.

**Attacked** by a tester who did not write it, only by reading. The first case was not played again.

**Still open.** If its disk goes in that time, and no other builder has the batches or can open its own pieces, they are gone, though every relay has kept its disk. `TestABuildersNextKeyRebuildsABatchFromThePiecesOfItsLast` is expected to fail.

**Left to try.** A seal only tells true pieces from false, and a rebuilt batch is checked against its head anyway. So a new key could try the pieces that it can't open. That works unless one of those relays lies, and for liars it would need a code that corrects errors.
Or the old key could publish its secret in the request, though a relay could then forge seals too. Neither was built.
