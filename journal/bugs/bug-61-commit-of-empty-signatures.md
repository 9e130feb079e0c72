# Bug 61: one notice took a relay to 700 MB

**Found by** the review at 2efa78f.

**How it showed.** A hostile relay answered a pull with a notice of 5 MB whose commit was all empty signatures. Thirteen took a builder past 4 GB.

**Cause.** The commit was decoded whatever its size, and two bytes make a signature of 80.

**Fix.** A commit that is larger than every builder's signatures could make it is refused before it is decoded.

**Test.** `TestACommitOfEmptySignaturesDecodesToLittle`, in `internal/world/engine/comet`.

**Cost.** None.

**Attacked** by someone who did not write it. By reading only: a full commit takes about 3,355 bytes for each builder, under the 3,400 that are allowed, and spare seats count too.
