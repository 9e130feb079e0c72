# What bounds a follower's reads

**The problem.** With 10 minutes of history a follower [answered 2,200 reads a second](long-runs-on-quiet-machines.md) of 5,000, on 3.4 of its 8 cores. That host stole 15%.

## The runs

Real processes on 32 cores. Two followers, old and new, had 8 cores each and followed one chain for 10 minutes. Then each was read in turn for 20 s, with CPU, block and mutex profiles on.

| stolen, of the busy time | build | reads' p99 in each round, ms | cores |
| --- | --- | --- | --- |
| 20% | old | 1,015; 393; 84 | 4.3; 4.8; 4.1 |
| 20% | with changes 1 to 3 | 40; **1,644**; 258 | 3.2; 4.6; 4.3 |
| 0.3% | old | 49; 33; the run's time ran out | 3.6; 3.7 |
| 0.3% | with all five | 39; 29; 17 | 3.3; 3.4; 3.5 |

**So the old build meets the bound too on a quiet host.** The fall to 2,200 did not come again: the worst round answered 4,745 a second.
In the slow rounds reads queued for their 32 turns, whose holders waited for a lock of Pebble's cache: 116 and 208 s of the 608 that the turns have in a profile.
Our reading is that a lock's holder loses its core to the host, and all others wait. That fits the run of 2,200, but does not prove its cause.

## The changes

None was timed alone. Each figure is its own line of a profile of 19 s.

| | found | change | its line |
| --- | --- | --- | --- |
| 1 | The first readers of old evidence waited in one line while attestations were fetched again, which the follower had once held | it keeps one for each 64 batches | waits of 101 and 162 s in the first rounds, to 0. The longest read of the quiet one fell from 980 ms to 125 |
| 2 | A busy account's pending items were sought one by one in segments that had left | those segments are passed over | offering items: 10.4 s of CPU to 7.3, in one pair of noisy rounds |
| 3 | A busy account's 600 entries were sorted with two lookups for each comparison | one lookup for each entry | too small to see |
| 4 | Pebble gives a cache of 32 MB only 4 locks, and a block that misses takes one alone | 16 MB for each of a follower's cores, which makes 32 locks | waits in lookups on the quiet host: 10 and 16 s, to 1.5, 1.1 and 0.8. It costs about 0.1 GB |
| 5 | Each stream's write took the lock of the connections, which each request takes too: up to 3,700 s of waiting | a touch joins a list with no lock, and is applied before anything is evicted | 19 and 1.7 s on the quiet host, to none |

**Wrong guesses.** We took 1 to 3 from the code and from profiles on two cores, where no lock is fought over, and they did not cure the slow rounds. We also suspected the disk, the clients, and a reader's wait while a batch is indexed, which is under 0.6 s in all.

## What is left

- Changes 4 and 5 have not been measured on a host that steals.
- Streams still queue for the lock of `pulse.next`, for up to 290 s in a profile. Their lag keeps its bound.
- A lookup reads a block of each recent table, and all lookups take a sixth of the CPU. Half are for the pending items of accounts, each of which may be a second copy.
- 32 attestations reach 34 minutes of 1 s blocks. Older evidence still waits for a fetch.
