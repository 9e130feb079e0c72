# Bug 134: a builder's change of key voided its pieces

**Found by** a tester of the operator's tools. Each builder changed its key by the guide, and 20 s later their disks were lost. Every batch from before the first change was gone, though every relay had its pieces.

**Cause.** A piece was sealed with a secret from the builder's key, so the next key could open none. Nothing dealt them again.

**First fix.** That of [bug 133](bug-133-pieces-never-dealt-again.md): the new life found other seals at its relays, and replaced those pieces. They were void until then, for a minute or two at the rating.
`TestABuildersNextKeyReplacesThePiecesOfItsLast` fails on the code before that, with a deal of what was missed in place of the mending that it lacks.

**Second fix.** A piece has no secret in it. Its label has the root of a tree over its deal's shares, and it has its own path. So a liar can make up a whole deal, but can't spoil another.
The builder rebuilds each deal that comes back, until one is the chain's. A next key has nothing to send again.

**Tests.** `TestABuildersNextKeyRebuildsABatchFromThePiecesOfItsLast` was the expected failure, and now has three liars of seven too.
On real processes a lone builder changed its key, and lost its disk before the new one started. All 12 final batches were gone before, and none is now. The first case was played again with one builder, and lost none of 40.

**Cost.** Another format, with up to 256 bytes more in a piece. A rated batch takes as long to cut. Each lying relay can have a builder check one false batch, of a piece's size, for each that it withdraws.

**Attacked** by a tester who did not write it. On real processes three relays of seven had forged or spoiled pieces of twelve kinds, and answered first. With every builder wiped, all 36 final batches came back with the same items, with one builder and with four. The change of key was not played again.

## The marks

A [mark](bug-26-a-final-batch-is-gone.md) is the builder's own word that a head was witnessed, so it needs the secret. It matters only where the notice above is gone everywhere. A next key could check none, so what lay below such a hole was not rebuilt.

**Fix.** A next key believes a mark whose seal it can't check, if two things hold.

- Every earlier key of the seat signed it over to the next. One that the builders had to replace may have been a thief's, who could have marked a batch that was then replaced.
- Most of the group give the same mark, and they are over a tenth of all relays. An honest one then took it from the seat's holder. So a key that is stolen after its time is of no use, as it would be if marks were signed.

**Tests.** `TestABuildersNextKeyReadsTheMarksOfItsLast` was the expected failure, and now has three liars of seven too, who have the last key. `TestASeatIsHandedDownOnlyIfEachKeySignedItAway` and `TestNoMarkOfAKeyThatMayHaveBeenAThiefsIsBelieved` show the first rule.
No batch has come back by an earlier key's mark on real processes.

**Cost.** No format has changed. A next key may ask its group more than once, where their highest marks differ. It answers for its last: if a thief used that while it had the seat, and the operator chose `rekey`, the next key can be misled as the last could.

**Still open.** A group that is a tenth of the relays or less could all be hostile, so its word is not taken: `TestABuildersNextKeyReadsTheMarksOfItsLastThoughItsGroupIsATenthOfTheRelays` is expected to fail.
Nor is it in a seat that has ever been vacated, or been given a new key without the last one's signature. It loses a batch only if that is so of every builder that marked it.

**Left to try.** Builders could pool what their groups say, until that is over a tenth of the relays and over a third of the seats. That has not been built.

**Attacked** by a tester who did not write it. On real processes every builder changed its key and lost its disk, and the pieces and notices of batches 7 to 9 were deleted at every relay. Batches 1 to 6 came back unchanged, twice with one builder and once with four; with one builder and the build before, they did not (one run). Lying relays and replaced keys were not tried.

## Closed: no marks

Relays keep heads in place of marks, and a head needs no key to check it: see [heads.md](../heads.md). `TestOneRelayIsEnoughToBringBackHeadsWhateverTheRestSend` replaces the tests of marks.
