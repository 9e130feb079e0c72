# Bug 29: a new or wiped builder took up to 98 s to vote (open in part)

**Found by** the review at 2efa78f.

**How it showed.** In `conformance/run new-builder-needed` the chain stood still for 98 s or more, with one builder of four down and another new.

**Cause.** A builder needs 130 s of notices and batches before it votes. It fetched four at a time, each on a new connection, and former builders' notices one at a time, since each is checked by the one above.

**Fix.** It fetches up to 32 heights at once, from the top down, and only the checking waits for the height above. Beside that it asks for runs of 24 small blocks in one call. Runs only fill the disk, so one that is withheld delays nothing.

| in that scenario | the longest wait for a block |
| --- | --- |
| many heights at once, and no runs | 22.5 and 15.5 s, on busy cores; 12 are allowed |
| with runs | 3.0 s, and no item expired; the new builder had 101 blocks 2.5 s after it heard of them |

**Test.** `TestANewBuilderFetchesManyHeightsInACall`, in `comet`.

**Cost.** The first few heights may come twice, and some beyond the horizon come early. Up to 16 MB of runs are in memory.

**Still open.** At the rating the horizon is 780 MB, which takes as long as the line does; that was not run. At 100 Mbit/s it is a minute, for which a chain that needs this builder stands still. `TestANewBuilderVotesInTimeThoughItsLineIsSlowToBringTheBatches` is expected to fail. A wiped builder that can't hear from another waits for a different reason, which is bug 55.

**Attacked.** A builder that catches up took any notice with a valid commit, so another could give it a batch that had been replaced. That is [mended](bug-18-a-lost-batch-bars-other-items.md), after the fetch, so the heights still come at once. Runs were only read, and the scenario was not played again.

**Tried, and not kept.** A builder that had been fetching for 10 s skipped the rest, and went on by the notices' tags, as one does after [a loss](bug-18-a-lost-batch-bars-other-items.md). In that test it then reached the tip in time.
But its next head gave up batch 6, and that of a builder with every batch gave up none. Neither can derive the other's, so it still had no vote to give, and it had logged a loss that was none.
To vote without checking the census is no way out: such a builder and a hostile third could then certify a false `expired`.

**Left to try.** A ledger needs only each item's ID and expiry, which are an eighth of a batch. A new builder could fetch those first, and take them if over a third of the builders give the same. That was not built.

[Going on from where an answer broke off](bug-187-a-slow-batch-halts-the-chain.md#no-byte-is-asked-for-twice) does not mend this. The marked test wastes no byte, and still fails.
