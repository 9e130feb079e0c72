# Bug 469: a tag matched across two others (closed)

**Found** by [a review](../reviews/review-of-fates-and-order.md).

**Cause.** A builder that has a notice but not its batch says `included` by the tags. It looked for a tag at every byte, so a false match took an eighth of the tries that `tag.go` states.
It also read all the tags once for each ID. For 1,000 questions and 40,000 tags that took 39 ms a notice, and a search may go through 60 or more.

**Fix.** Only whole tags match. A search reads each notice's tags once, which took 1.1 ms. Each time is one run on a busy machine.

**A second fix.** Whoever made 2^64 over a batch's items in tries, about 2^46 for 200,000, had an item that such a builder called `included`. The builder now tells no fate of a tagged item until it has the batch
(`TestAnItemOfABatchThatIsGoneIsNeverCalledNever`).

**The last fix.** Those tries still bought a false `included` once a quorum lacked the batch, or the chain had given it up. Both can happen within the fault model.

| option | verdict |
| --- | --- |
| Tags of 16 bytes | Tags are most of a notice, and each genesis has fixed a notice's greatest size. |
| Go by a tag only if every builder lacks the batch | Relays that are out of reach may still have its pieces, so that is within the model too. |
| **A missing tag may deny an item, and a matching tag tells nothing** | Chosen. It only deletes. |

A tag ended a story in six places: a builder's fates, the heights in a denial, a relay's own notices of lost batches, a story that a restart had interrupted, a twin's segment, and a repeat in a later notice.
The last was the least plain, since the ledger must still go by tags, or it could include an item twice. A relay now ignores a repeat that names a batch within the head's loss.

**Cost.** A relay that has forgotten an item of a lost batch says 503 or `undecided` until the batch turns up, which beyond the fault model is never. In one run of `only-tags-are-left` on real processes, that was 58 stories of 1,105 items.
The outside check demanded an ending for those, which only a tag could give. It now owes none for an item whose batch no builder serves, and no longer accepts an ending without an expiry.
The forger can still keep its own item out of the chain.

**Tests.** `TestTheEndsOfTwoTagsAreNoTag`, and `TestNoTagMakesAnItemIncluded`, whose four cases failed before. No test forges a tag for the interrupted story, or in a twin's segment.
