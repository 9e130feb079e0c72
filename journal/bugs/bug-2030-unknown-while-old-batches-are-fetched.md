# Bug 2030: a ready node says `unknown` while it fetches old batches (open)

**Found** on [a small cluster](../checks-at-77616a8.md), whose disks were held to 600 operations a second. No answer was wrong.

**How it shows.** A builder or a follower comes back on an empty or old disk, and passes `/readyz`. It then says `unknown` of each item that is not in its pool or its batches, even one that was sent just now.
That lasted for up to 16 s after the start, with four minutes of history: 27 answers in four networks. [In a repeat](../checks-at-8bbc3ab.md#power-cuts-and-wrong-clocks) it once lasted 23 s. A ready node owes an item's present fate, and this one's is `unseen`.

**Cause,** by reading. A question's expiry may be wrong, and a wrong expiry must hide no item. So `judgeMissing` tells nothing of such an item until the node has every batch of which stories are still owed, which is some 11 minutes of them. Readiness takes only 130 s of batches.
By arithmetic those 11 minutes are 4 GB at the rating, so the wait is longer at full size. That was not measured.

**Left to try.** A question that gives the item's bytes has a sure expiry, and the wallets ask so. Such a question needs no older batch.

**Test.** The outside check's `fates-at-a-builder-that-fills`, with 480 batches and round trips of 200 ms. One run had 8 misses. With 240 batches and the usual round trips the builder was done within the 10 s that a repair may take.
