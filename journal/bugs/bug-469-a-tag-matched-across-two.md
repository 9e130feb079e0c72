# Bug 469: a tag matched across two others (closed)

**Found** by [a review](../reviews/review-of-fates-and-order.md).

**Cause.** A builder that has a notice but not its batch says `included` by the tags. It looked for a tag at every byte, so a false match took an eighth of the tries that `tag.go` states.
It also read all the tags once for each ID. For 1,000 questions and 40,000 tags that took 39 ms a notice, and a search may go through 60 or more.

**Fix.** Only whole tags match. A search reads each notice's tags once, which took 1.1 ms. Each time is one run on a busy machine.

**A second fix.** Whoever made 2^64 over a batch's items in tries, about 2^46 for 200,000, had an item that such a builder called `included`. The builder now tells no fate of a tagged item until it has the batch
(`TestAnItemOfABatchThatIsGoneIsNeverCalledNever`).

**What is left.** Once the chain has given a batch up, its tags are all that anybody has, and the ledger itself goes by them. Fates and stories then do too, so those tries still buy a false `included` for the forger's own item, with no evidence.
A story also goes by tags while a quorum of the builders lack the batch. A longer tag would change every notice.

**Test.** `TestTheEndsOfTwoTagsAreNoTag`.
