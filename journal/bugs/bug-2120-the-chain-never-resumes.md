# Bug 2120: after a halt at full size, the chain never resumed (closed)

**Found by** an independent test on 160 real machines, with 4,000 relays, 40 builders and 20,000 items a second.

**How it showed.** Fifteen builders were down for 55 s, and came back with their disks. At most one more block came, in three runs of three. In the longest, 1.1 million accepted items expired, 488,000 of them `replicated`.

## Cause

1. A returning builder's backlog has gaps. A segment's voucher waits for the one that it links to, so one gap holds up all of a relay's later segments.
2. After 20 ticks the builder took all those for stranded, and put them in its will. Each tick went through them all, at 4 µs each.
3. A tick then outlasted its 500 ms. The loop served its wake first, so it read about one message a tick, and the gaps stayed.
4. A vote needed 32 turns of that loop, so the builder could not vote. The other 25 were two short of a quorum.

The missing invariant: **no step's cost grows with the backlog.** This page has the builder's loop. The proposer's turn is bug 2122, and what relays accept meanwhile is bug 2121.

## Fix

| what grew, or waited | now |
| --- | --- |
| The engine's calls took their chance among peers and clients. | One is served after every step. |
| Wakes could take the whole loop. | After a wake of over an eighth of a tick, the next yields to whatever waits, for half as long. |
| All that had waited for 20 ticks was stranded. | A relay is stranded only if what it waits for is not on its way: a third of the builders have not announced it. |
| Each tick passed over all waiters, and one arrival could release them all in one step. | Each relay has a line. A tick looks at its oldest, and at 4,096 others. A step releases about 8,000. |
| The will had every stranded, withheld or exposed segment, and all of an equivocator's. | It has a portion of each kind, in which origins have equal parts (`builder/portion.go`). A large one has a wake of its own. |
| Each choice of inputs, and each proof for a client, looked into every cover. | Covers are listed by row. |
| A question searched every table of the index. | A task merges them, so a search passes about 64. |
| A quarter of the replicas' segments were reviewed in each tick. | A wake reviews 4,096. |
| The stream's list of what it had announced was one array, swept whole. | It is in pages. |
| A tick dropped all that had expired, and read each segment of a row that lost one. | It drops about 32,000 at most, and reads the row's own list of expiries. |
| An ask for old cells sorted every origin, and moved them all for each cell. | It uses a heap. |
| Half of a returning builder's pulls began at the youngest rows, and the shards with the nearest feeds took all the places. | They begin at the oldest, and the shards take turns. The disk takes four shards at a time, since a feed's proof has only one. |

What is left of a tick follows the rows, of which there are 3,900 at most.

## Figures

`BenchmarkAHalt` and `BenchmarkAReturn` step one real builder among played peers, in virtual time. These are the CPU times of its loop, on a machine that had other work: one run before, and two after.
In the halt, one segment in 50 is lost for good, so nearly all the others are stranded.

| segments, of 3 items each | a tick before | after | the longest step before | after | after a full block |
| --- | --- | --- | --- | --- | --- |
| 44,000 | 48 ms | 43, 59 | 32 ms | 20, 21 | 18, 20 |
| 88,000 | | 49, 57 | | 11, 14 | 16, 18 |
| 440,000 | 2,326 ms | 78, 59 | 6,543 ms | 26, 20 | 55, 30 |
| 880,000 | | 96, 105 | | 32, 38 | 54, 50 |

So the aim of 50 ms is kept in the halt, and is just missed in the tick after a full block. A return to 440,000 segments takes 7.5 s, as it did before: that is what 1 Gbit/s allows, beside 40 MB/s of proofs and new items.
With each step four times as long, which is about what the real machines' profiles show, it takes 9.5 to 11.5 s. So a return to the pool's whole limit may still miss its 10 s.

On 160 real machines at a9c0ef8f, with the fixes of bugs 2121 and 2122, one run of the same fault lost nothing. Relays refused behind the backlog, so that was only 669,000 items.
All builders were ready after 8.7 s, and the backlog was final after 10.4 s. A builder's longest step was usually 59 ms, and 112 ms at worst. The largest builder took 1.94 GB. That run was void, for robbed machines.

After that run a builder got a soft limit on its memory: 1.7 GB, as a container of 2 GB would set, or a third more than is live. Its heaps were of 460 to 1,060 MB just after the recovery, so most of the rest was probably garbage. [The later runs](../recovery-at-full-size.md) have that limit, and a control.

## What was tried, and wrong guesses

| option | verdict |
| --- | --- |
| Origins take turns at being stranded, 2,048 segments at a time | A trial took a tick from 812 to 73 ms. But with 200,000 waiting, a turn came every 390 s, so hostile relays could hide an honest twin's rival. In a portion, an origin with few segments is always there. |
| Put off the next wake for half of a long one's time | It ends the starving, and makes beats late even when nothing waits. |
| A filter for each 32 tables, built on the loop | A trial took 6,000 questions from 134 to 32 ms. A search still passed every table, and questions themselves split the tables. |
| Every node pulls its oldest rows first | It failed `TestNeitherEndOfABacklogWaitsForAllOfIt`, which is right for a relay. Only a builder that is catching up does so. |
| Oldest first within each shard is enough | With half of the backlog, the builder still lacked half of the oldest third. Some shards were whole, and others had not begun. |
| Other builders' patches pace a return | They don't. With no help from feeds, the played builders bring about 4,500 old segments a second, and the feeds 60,000. Patches are still asked for, and about a fifth of a return's bytes are copies. |

## Cost

- An origin with more segments than its part of a portion has the rest listed in turns, so its rivals show later. That begins at 16,384 live segments of equivocators, or 4,096 of another kind.
- While a builder catches up, rows that are only just late wait for the older ones.
- A builder whose key has left the roster still goes through its whole pool in each tick. Each tick also goes through all orphans, which have bounds of their own.

## Tests

Each of these fails without the fix. The portions, the index and the pages also have a test each.

- `TestTheChainResumesWhenBuildersReturnToABacklogWithAGap` closes the circle with whole nodes and real consensus, in virtual time. The prices of a tick and a message are put in, and so is the gap. At f4aad09f the builders read about one message a tick, and no block comes.
- `TestAChainGoesOnWhileSomeBuildersTicksAreSlow` and `TestACallOfTheEnginesWaitsForOneStep` have the loop alone. They were checked against the new loop with its two rules taken out.
- `TestATickDoesLittleMoreForTenTimesTheBacklog` counts a step's looks at the pool and its allocations, at full size. At f4aad09f ten times the backlog took nine times the work.
- `TestNothingIsStrandedBehindWhatOtherBuildersHaveAnnounced` and `TestAReturningBuilderGetsTheOldestRowsFirstAndAllInTenSeconds`.
