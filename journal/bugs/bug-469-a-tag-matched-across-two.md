# Bug 469: a tag matched across two others (closed)

**Found** by [a review](../reviews/review-of-fates-and-order.md).

**Cause.** A builder that has a notice but not its batch says `included` by the tags. It looked for a tag at every byte, so a false match took an eighth of the tries that `tag.go` states.
It also read all the tags once for each ID. For 1,000 questions and 40,000 tags that took 39 ms a notice, and a search may go through 60 or more.

**Fix.** Only whole tags match. A search reads each notice's tags once, which took 1.1 ms. Each time is one run on a busy machine.

**What is left.** Whoever makes 2^64 over a batch's items in tries, about 2^46 for 200,000, has an item that such a builder calls `included`. It gets no evidence. A longer tag would change every notice.

**Test.** `TestTheEndsOfTwoTagsAreNoTag`.
