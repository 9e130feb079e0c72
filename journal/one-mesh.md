# Builders in one mesh

**Problem.** [Exports](exports.md) were designed and raced in shards. When we went back to the first target's shape, two of its scenarios failed in the simulator.
There a builder has over a hundred feeds that all offer the same rows, where a shard has eight.

## Under attack: every answer woke every feed

With its steps at three times their CPU time, `quarter-hostile` filled builders' loops. A profile put 71% of them in handling answers to pulls, and nearly all of that in *other* feeds' rows.

Ten relays were equivocating, so each feed had its own version of a few cells in every row. To open a feed's row a builder needs that feed's digests of those cells. Two rules that are right for bodies were wrong for these:

- **One peer at a time is asked for a cell,** so that its body comes once. But a rival's digest serves only the peer that sent it. So a hundred feeds took turns, a round trip each, and their pulls broke up into single cells.
- **An answer wakes whoever lacks anything in its row.** That was every feed, for every one of those small answers.

Now a peer is asked for its rivals whoever else is, and an answer wakes only those that had nothing else to wait for. Whole bodies are still asked of one peer, or a false version would have every feed send the true one.

| simulated: the first 30 s, on 128 machines; one run each | before, at 5bbbc11 | after |
| --- | --- | --- |
| late or never covered | 334,050 | 0 |
| wait, p99 / worst | 8.62 / never | 2.43 / 3.78 |
| the busiest loop, at three times its price | 0.99 core | 0.21 |
| a builder's cores, mean / worst | 1.33 / 2.6 | 0.75 / 1.06 |

**Wrong guess:** that the budget of work would have stopped this. It charges a feed for each look at its row, however many times the node itself has chosen to look. It also let a feed in debt through for its own new segment, and every feed has one.
A budget bounds a peer that asks for too much. It is no cure for work that the node gives itself.

We thought of charging those looks more. That would have kept the loop free and left the rows unopened, so we did not try it.

## In waves: the simulator's own mistake

`rated-waves` had 1.75 million late pairs, all in the seconds after a large block. We guessed that builders on two cores were shedding under the block's work, and a network of 1,000 did not show it.

A trace of one builder at full size did. Each of its 128 feeds pulled the block's notice, of 400 KB, and each pull held the loop for 13.5 ms. The table of prices took a notice's bytes for segments' names, which a loop has to look up.
But a notice is encoded once and only handed over: 5,500 measured pulls took 7 µs each. The link still pays for its bytes.

So that was a false alarm from the table, beside a true one from measured steps. Where the two differ, we believe the stopwatch.
