# Bug 134: a builder's change of key voided its pieces

**Found by** a tester of the operator's tools. Each builder changed its key by the guide, and 20 s later their disks were lost. Every batch from before the first change was gone, though every relay had its pieces.

**Cause.** A piece is sealed with a secret from the builder's key, so the next key could open none. Nothing dealt them again.

**Fix.** That of [bug 133](bug-133-pieces-never-dealt-again.md): the new life finds other seals at its relays, and replaces those pieces. `TestABuildersNextKeyReplacesThePiecesOfItsLast` shows it. In the tester's run with one builder, none of 45 batches is now lost, where 16 of 40 were.

**Cost.** All of its pieces are sent again. They are void until then, which by arithmetic is a minute or two at the rating. Other builders' pieces stand in meanwhile, if keys are changed one at a time. A lone builder has only its disk for that long.
