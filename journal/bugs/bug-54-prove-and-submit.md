# Bug 54: `prove --stdin` fell out of step, and `roster submit` waited in vain

**Found by** the review at 2efa78f.

**How it showed.** On a network whose proofs are not 128 KiB, the answer to a bad line was shorter than a reader expected, and the reader waited for ever. `roster submit`, given to a builder that the request removes, could time out though the change was in force.

**Cause.** The failure's padding was a constant. And the other builders hang up on one that has left, perhaps before it has the block that says so.

**Fix.** The padding is as long as a proof that the wallet has made. `submit` refuses to go through a builder whose key the request ends, unless no builder stays, and names one that will do.

**Test.** `TestABadLinesAnswerIsAsLongAsTheNetworksProofs`, in `cmd/tidewater`, and `TestSubmitDoesNotWaitForTheWordOfABuilderThatGoes`, in `test`.

**Cost.** `prove --stdin` makes one more proof as it starts.
