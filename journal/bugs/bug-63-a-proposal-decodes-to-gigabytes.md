# Bug 63: a proposal of 7 MB took 1.75 GB to parse

**Found by** the review at 2efa78f.

**How it showed.** A settlement in rows of nine bytes, each of which takes 2 KB.

**Cause.** Only the bytes were bounded. We found the same in two more places. CometBFT decoded any number of empty transactions, signatures or pieces of evidence in a block: 2 MB took 130.
And a reply with a proposal's segments could have millions of stubs.

**Fix.** A shard's part has at most 512 rows, which is all that a pool has room for. A block's fields are counted before it is decoded. A list in a reply has no more segments than are missing.
A consensus message has at most 68 KiB, where it had 1 MiB, since a thousand can be queued.

**Tests.** `TestAPartHasNoMoreRowsThanAPoolCouldHold`, in `internal/format/chain`; `TestABlockOfEmptyValuesIsRefusedBeforeItIsDecoded` and `TestAReplyWithMoreSegmentsThanAreMissingIsNotDecoded`, under `internal/world/engine`.

**Cost.** A new rule for settlements. By the sums, a proposal that claims all 128 shards can still take 134 MB while it is vetted, and twice that if it also claims to bar items.

**Attacked.** Someone who did not write it took out the count of a block's fields. The test then failed, with 90 to 419 MB for a block of 2 MB. No new attack was run.
