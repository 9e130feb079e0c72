# Bug 134: a builder's change of key voided its pieces (open in part)

**Found by** a tester of the operator's tools. Each builder changed its key by the guide, and 20 s later their disks were lost. Every batch from before the first change was gone, though every relay had its pieces.

**Cause.** A piece was sealed with a secret from the builder's key, so the next key could open none. Nothing dealt them again.

**First fix.** That of [bug 133](bug-133-pieces-never-dealt-again.md): the new life found other seals at its relays, and replaced those pieces. They were void until then, for a minute or two at the rating.
`TestABuildersNextKeyReplacesThePiecesOfItsLast` fails on the code before that, with a deal of what was missed in place of the mending that it lacks.

**Second fix.** A piece has no secret in it. Its label has the root of a tree over its deal's shares, and it has its own path. So a liar can make up a whole deal, but can't spoil another.
The builder rebuilds each deal that comes back, until one is the chain's. A next key has nothing to send again.

**Tests.** `TestABuildersNextKeyRebuildsABatchFromThePiecesOfItsLast` was the expected failure, and now has three liars of seven too.
On real processes a lone builder changed its key, and lost its disk before the new one started. All 12 final batches were gone before, and none is now. The first case was played again with one builder, and lost none of 40.

**Cost.** Another format, with up to 256 bytes more in a piece. A rated batch takes as long to cut. Each lying relay can have a builder check one false batch, of a piece's size, for each that it withdraws.

**Still open.** A [mark](bug-26-a-final-batch-is-gone.md) is the builder's own word that a head was witnessed, so it needs the secret. It matters only where the notice above is gone everywhere. A new key leaves its first as soon as it has dealt a witnessed batch.
If its disk goes before that, what lies below such a hole is not rebuilt. `TestABuildersNextKeyReadsTheMarksOfItsLast` is expected to fail.

**Attacked** by a tester who did not write it. On real processes three relays of seven had forged or spoiled pieces of twelve kinds, and answered first. With every builder wiped, all 36 final batches came back with the same items, with one builder and with four. The change of key was not played again.

**Left to try.** Marks could be signed, at 4 KB each. But a seat's last key may be a thief's, who could then name a batch that was replaced. So could most of a group, if their word were taken. Neither was built.
