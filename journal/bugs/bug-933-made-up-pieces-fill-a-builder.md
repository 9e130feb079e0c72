# Bug 933: made-up pieces can fill a builder that rebuilds a batch (open)

**Found by** reading, as [a suspicion](../suspicions.md) that a test has now confirmed in virtual time. It was not played on real processes.

**How it shows.** A builder that lacks a batch asks its 100 relays for their pieces. Each offers 8 MiB, and the builder reads all 839 MB at once. By reading, each can add four covers of that size, which are kept until the attempt ends.

**Cause.** A piece is bounded, and their sum is not. The builder may not know the batch's head, and so can't tell a made-up piece until it has rebuilt the whole.

**Tried, and not kept.** A piece could be only as large as those of the largest batch, and larger ones shared room for one deal. But a batch may have 225 MB at the rated load. Seven liars had all their 294 MB read as before, and at full size the bound would fall only from 4.2 GB to 3.2.
Any smaller common room lets liars crowd out the honest pieces, and so loses a final batch.

**Left to try.** Read only the pieces' labels at first, and then fetch one deal at a time, beginning with the one that most relays name.

**Test.** `TestAHostileGroupMakesABuilderHoldNoMoreThanTheLargestDeal` is expected to fail.
