# Bug 600: a dead relay's replicated backlog expired beside empty blocks

**Found by** an independent test that checked a record of clients' requests, on real processes.

**How it showed.** One relay and three builders of seven were cut off for 50 s, at 500 items a second. The relay was killed, and the cut healed.
Six honest blocks were empty. All 20,800 `replicated` items missed their two blocks, and 2,500 expired.

**Cause.** With its relay dead, a backlog has only the builders' backfill, which was made for a few fresh cells.

- Old cells were announced, asked for and served from the youngest. Each segment links to an earlier one, so no proposer could use any until the oldest had come.
- An ask was bounded by a count of cells, as if every relay had an equal share of the rating. Among four relays at a rating of 5,000 that was two cells, however small.
- A want of up to 48 cells got only the shared patch, of 96 KB a tick, whatever the cells weighed.
- A builder's own patch had 512 KB, even with two holders and a rating of 750 KB a tick.

**Why no simulation saw it.** The audit stopped every clock of an item while its relay was down. It held the builders that had vouched to a deadline only if the relay's disk was lost.

**Fix.** The missing invariant: each origin's old cells go from the oldest, and the origins have equal weights in turn (`backfill/choose.go`, `fold.ByUrgency`).
An ask is bounded by weight, going by each origin's last segments. A want that a shared patch can't hold gets its own. The fewer the builders, the larger a patch, up to a full export; among 40 it is as before.
A builder's syncs and a relay's export of its own segments had the same order, and now share the new one. The audit holds the vouching builders to six ticks whenever the relay is away, and any builder that has the item if the relay never returns.

| `a-dead-relays-…`, simulated, one run each | expired before | pairs late or never covered before | now |
| --- | --- | --- | --- |
| `backlog` | 0 | 105,604 | none |
| `backlog-in-shards` | 1,129 | 45,336 | none |
| `backlog-after-a-halt` | 0 | 39,488 | none |
| `backlog-in-a-flood` | 79 | 31,464 | none |
| `backlog-among-hostile-builders` | 1,120 | 20,646 | none |
| `small-segments` | 0 | 1,212 | none |
| `backlog-among-squatters` | 0 | 36,641 | 18,479 pairs late, by about two ticks |

On real processes the first case had every item at the builder that was watched within 0.7 s, and in the first block after the heal.
Since the fix that [bug 700](bug-700-a-busy-relay-needs-a-quorum.md) came with, only 1,100 of that case's 25,000 items are `replicated`. In one more run, all 25,000 were in the first two blocks.

**Tests.** Those scenarios, `TestABacklogIsAskedForFromTheOldestAndByWeight`, `TestASmallBacklogWaitsForNoLargeOnes` and `TestAPatchBringsTheOldestOfABacklogAndMoreThanASharedOneHolds`.

**Cost.** Among few builders, a hostile one that wants everything is sent 1 to 2 MB a tick, where it was sent 0.5 to 2. A segment that has only just become old now waits behind its origin's older ones.
In `builders-fall-behind-under-attack` ([bug 73](bug-73-builders-behind-under-attack.md)) 13,536 pairs are late where 15,301 were, but 4 now pass the shortage's 20 ticks, so its mark has that line too. With seeds 2 to 5 the older code has that line as well.

**Tried.** Turns by count. A squatter's segment was six times the honest relay's, and 6,337 pairs were never covered.

**What is left** is [bug 15](bug-15-a-backlog-is-no-flood.md): a backlog shares the patches with hostile relays' backlogs, so its end can be late. The last scenario is in `scenarios/open`.
At full size a holder has the time to prove only about three builders' own patches in a tick, by arithmetic. We did not play the death of all the relays on one side there.
