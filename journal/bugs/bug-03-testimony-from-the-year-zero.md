# Bug 3: one testimony's date crashed every builder that asked

**Found by** the review at 2efa78f.

**How it showed.** A hostile builder testified to a vote of the year 0. Whoever asked it died, and each starting builder asks everybody.

**Cause.** JSON holds times that protobuf doesn't, and CometBFT panics as it makes the bytes whose signature is to be checked.

**Fix.** A vote or a proposal that could not have been signed is left out as the testimony is decoded. A panic there now costs only that answer (bug 2).

**Test.** `TestTestimonyFromTheYearZeroStopsNobody`, in `internal/world/engine/comet`, crashes the old code. On real processes, the first reproduction now kills nobody.

**Cost.** None.

**Attacked.** Someone who did not write it ran the first reproduction again on real processes, and nobody died.
