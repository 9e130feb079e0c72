# Evidence of finality

**The problem.** `tidewater verify` said "Valid" for a finalized batch with its height changed, or with an item taken out, and printed the false height.
Both follow from the design: a proof binds segments and a time, and a batch may include any of a segment's items. Only the commit binds the rest, and no
endpoint served one. We had written that down in protocol.md, and still let the command claim more.

| where the commit goes | |
| --- | --- |
| a second endpoint and a second file, as CometBFT has | Whoever fetches the obvious URL and runs the obvious command still checks nothing. |
| inside the stored batch | Builders hold different quorums' signatures, and a batch is synced before its commit exists. |
| **before the batch, when it is served** | Chosen. The default is checkable, and `?commit=false` is the file that is the same everywhere. |

Stripping the commit must not help a forger, so with a chain a batch that claims a height and has no commit fails. What is left, a batch of height 0 or of a
network without a chain, is reported as proven and not final.

**One item.** The head had a flat hash of the included IDs, so evidence for one item would have been all 6.4 MB of them.

| by arithmetic, for 200,000 items | hashes in each draft | opening |
| --- | --- | --- |
| a leaf for each ID | 460,000 short ones | 576 B |
| **256 IDs to a leaf** | 782 of 8 KB, which BLAKE3 does with vectors, and 1,023 short ones | 8.5 KB |
| the census, which is a tree already | none more | 2 KB, but only once the item has expired, and builders keep it for minutes |

Every opening comes with 90 KB of signatures, so the small leaves would save a client 8%, and slow every vote.

Checking a commit links CometBFT, so the checker is `client/verify` and not part of `client`. There is still no evidence for clients that an item *expired*,
though relays get just that in a verdict.
