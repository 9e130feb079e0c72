# Bug 113: a HEAD request read a whole batch

**Found by** the review at 2efa78f, as a suspicion that a test then confirmed.

**How it showed.** The review suspected it, and a test confirmed it. For a few bytes a stranger had a builder read up to a block's megabytes, after its turn had ended, and no line slowed that.

**Cause.** The server drops what a handler writes to a HEAD request, and the handler wrote as it does for GET.

**Fix.** Such an answer ends with its headers.

**Test.** `TestAskingForABatchsHeadersReadsNoneOfIt` fails without it.

**Cost.** None.

**Attacked.** Someone who did not write it read it, and broke nothing. The builder still reads the file once to check its sum, as for GET, but within the request's turn.
