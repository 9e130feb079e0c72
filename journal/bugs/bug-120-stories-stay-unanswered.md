# Bug 120: after most disks were lost, wiped relays never told some stories

**Found by** the outside check. In `conformance/run most-disks-lost` at 4400c9d7, every builder and four relays of six were wiped. Five final batches were lost, and a minute after their expiry, 96 stories at wiped relays were still 503.
Neither showed at 78d4fcf. A second run lost six batches, and left 120 stories.

| what | cause | fix | its test, which fails without that |
| --- | --- | --- | --- |
| the stories | For 12 minutes after a loss, a relay refused to speak of any item of which it had no story. Builders told it what the lost batches' tags say, and it used that only for the stories that it had. | On the word of over a third of them, an item with no tag is a 404, and one with a tag is `included` there, finally. | `TestAWipedRelayAnswersByTheTagsOfLostBatches` |
| the batches | Groups had come to overlap. Before, two builders had groups of two, each with one of the relays that kept their disks, and one of two was enough. Now every group was the same six, and needed three. | Where groups overlap, a third of one rebuild a batch, if that takes pieces of 1 MiB at most. A deal still waits for half. | `TestWhereGroupsOverlapAThirdOfOneRebuildABatch` |

A tag doesn't tell an item's expiry, and every copy of its bytes may be gone. So such a story has `expiry_ms` 0, until somebody sends the item again.
How many pieces are needed follows from their size, so their format is the same.

**What failed.** The first fix only remembered the builders' word for two ticks. On real processes a client then sent the item again, the relay took it as new, and a final story became `covered`. The tag now begins a story.
The next run showed a resend that had waited for that search, and was told no expiry. The relay now notes it as it answers.

`most-disks-lost` now loses no batch, and its marks for this bug and for bug 26 are gone. `only-tags-are-left` is new, and destroys the pieces, so that a wiped relay still meets a loss.

**Cost.** Where groups overlap, which is with under 16 relays for each builder, pieces take up to half as many bytes again, and a relay's 64 MB hold as little as two thirds as many batches.
Luck could do more than this: with disjoint groups of one, any one such relay was enough. If the tags are gone too the answer stays 503, which is [bug 26](bug-26-a-final-batch-is-gone.md).

**Attacked** by a tester who did not write it, only by reading, which found nothing. The first case was not played again.

**Attacked** by a tester who did not write it. On real processes (three shared cores), `most-disks-lost` twice lost no batch and left no story unanswered, and in three runs of a new script a wiped relay told every item of lost batches as `included` and final at the right height, also to a resend and after a restart. Of two runs of `only-tags-are-left`, the first, beside other load, also broke promise 32 once (`undecided` for 6.06 s, not traced); and a builder says `covered` of a resent item of a lost batch (bug 173).
