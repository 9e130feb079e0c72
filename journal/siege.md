# Laying siege to one builder

**Problem.** A builder has one loop, and the design says that nobody can fill it. A simulated heat at full size takes minutes, and plays only the attacks that the lab has.
Two people who wrote none of the builder read it, one after the other, and needed a quicker way to try an idea.

## The rig

[`internal/lab/siege`](../internal/lab/siege) runs one real builder among scripted peers: 4,000 relays, 100 feeds and 39 other builders, in 16 shards or in one mesh. Every message is encoded and decoded, so it is legal.
An attack is a function that every feed, or a third of the builders, runs in each tick. Each step is timed by its thread's CPU clock, and an attack takes about ten seconds.

It shows nothing of what honest nodes do to each other. Proofs always verify, no block is final, and its heap has about 200 MB with no attack. The figures here are its own, from one run each on a shared machine, unless they say otherwise.

## The first reader: nine faults

| what a peer could do | what was changed | at a025a54 | at 3574f56 |
| --- | --- | --- | --- |
| offer rows that never open, each looked at again in every step | a look at a row is charged | 0.20 core | 0.10 |
| export one old cell in each of thousands of rows | old rows are skipped unless they have news | 0.067 core | 0.054 |
| export any number of rows | the decoder bounds them | | |
| pad an export with a megabyte of copies, all kept for one new cell | a cover keeps only what opens its cells | 472 MB; 1,224 with the feeds | 225; 593 |
| have thousands of covers overdue, all counted again at each turn | they queue by peer | | |
| want cells that never were, while unsure of the time | the answers are not saved up | | |
| grind IDs into one bucket, and ask for a verdict of 3 MB | a verdict stops when it is full | | |
| redial, and ask for every notice again | an allowance that outlives links | | |
| as feeds, pass nothing on, so that proposals lacked what was only in exports | the aggregate then takes every export | | |
| the worst together | | 0.27 core, and a step of 34 ms | 0.15, and 22 ms |

## The second reader: ten more

Only one of these is about the loop. The first reader had bounded what a peer's *messages* cost, so we looked for what a peer can make an honest node *wait for*, *keep* or *say*.

| | the attack | before | the fix | after |
| --- | --- | --- | --- | --- |
| 1 | **One relay halts the chain.** See below. | 3 batches, then none; 3,338 of 3,701 items expired | a proposer is cautious after a proposal was unavailable | 12 batches; no honest item expired |
| 2 | One feed in each shard replays busy honest origins' expired segments to a builder that has restarted. They used up those origins' credit, and their new segments were deferred. | 3,477 cells late | an old segment that has expired costs nothing | none |
| 3 | All of a builder's feeds in one shard, or a relay's inputs, date their beats back. They never seem to have spoken since its start. | never ready | after 8 s a builder goes by most other builders, and a relay by its own | ready within 9 s |
| 4 | A node that is catching up carried everything, and with 3 it caught up for ever. | 1.96 GB after 12 s, and rising | about one pool comes free, and each origin has its own part | 1.37 GB, and level |
| 5 | In one mesh, feeds in debt claim a cell of their own, which let any work on that row through. | 0.48 core; a step of 48 ms | that holds only for small rows, and no answer wakes a debtor | 0.19; 17 ms |
| 6 | A hostile tenth dials every builder. With 18 builders or more, and two for each relay, it is most of each one's feeds. It could then keep every batch from being witnessed, or witness one that no relay had. | a unit test | only the feeds that the layout chose count | |
| 7 | Three peers that come and go make a relay choose its inputs 18 times a tick. Each change is a beat to an honest standby, which allows 16. | banned by it after 255 ticks, in a unit test | changes have a bucket | |
| 8 | A notice of 5.6 MB that claims an unknown roster is no offence, and was kept for each peer. | 734 MB | one over 1 MiB is not kept | 217 MB |
| 9 | A builder that seems to lag is never asked, and only asking forgot what it had announced. | kept for ever | one builder's are pruned in each tick | |
| 10 | A relay sent all its notices again on each new link, and passed on verdicts of any size. | 2.8 MB a tick | relays have the builders' allowance | 64 KiB a tick |

## Private blocks

Blocks have no bodies, since the mesh has delivered them. A voter fetches the few that it lacks from the proposer. But a relay can give each builder its own version of a cell, in an old row.
No builder asks for a name that it has, so nobody notices. Every *honest* proposal then has megabytes that all the voters want at once. In the rig, one had 162 MB: 50 s of a line of 1 Gbit/s.

The simulator's chain fetches nothing, and processes on one machine have no lines unless a scenario gives them some. So nothing had shown it. [`private-blocks`](../scenarios/private-blocks.toml) does, on real processes, with seven builders on lines of 100 Mbit/s.
Longer rounds did not end the halt. A voter guessed the size from the items that the head counts, which leaves out repeats, and gave up after four seconds.

| option | why not, or why |
| --- | --- |
| propose only what most builders have announced | they announce names, and each has the name |
| smaller blocks in later rounds | dead proposers cause rounds too, and busy honest relays would lose their items to them |
| voters fetch pieces from each other | it is the real cure, and a new protocol |
| **count the proposals that were unavailable** | that happens only under attack, or in a real shortage, so other runs are as they were |

After one, a proposer takes only 16,384 items that came late. Known equivocators always have that bound, and a final block now shows them up. From the third, blocks halve, which is for rivals that came in time.
A voter also waits longer after each. **The attack still cost a round at each height** ([until later](bugs/bug-57-private-blocks.md)): blocks came every 8.7 s, where the interval was 4. We have not run it at full size, nor with rivals that all come in time.

## What failed

- **Timestamps in votes.** A builder that dates its precommits in the past could once make every honest block invalid in CometBFT. Version 0.40.1 has mended that median, and checks each signer's address. We only read this.
- **A proof that an honest node can't fold,** which would crash it. An export that has been trimmed can't be a rider's carrier, since a relay may export only its own column.
- **An honest message over a limit,** which would have its sender banned. Exports, patches, Haves and vouchers all stay within theirs. Only the count of beats did not.
- **Colliding prints** by chosen stubs: no better than one in 2^32.
- **Replaying every honest origin a little.** A feed's share of work lets it replay less than they earn. It must choose the busy ones.

## What is left

With all its feeds and a third of the builders hostile, a builder's loop takes 0.15 core in shards, and its longest step 22 ms. **In one mesh that is 0.25 to 0.30 core, and 26 ms:** a look at a row of 4,000 is charged as one at a row of 250.
Neither fills it. Unproven answers can hold 16 MiB and more for each feed. That was 1.24 GB from a line of 1 Gbit/s, and could be 3 GB from a faster one.

The second reader saw four more in the code, and a third ran them, once each, on the protocol of ea4ca4f. All four are real, and **three are not cured**.

### Included rows

Segments that are included, and not yet expired, can be replayed as in 2 until a builder that has restarted has applied their blocks. It reports ready before that, which from an empty disk has been 23 s.
At the rated load's Zipf rates a replay alone made nothing late, with 16 to 250 origins in each shard: the reserve, and a feed's share of work, absorbed it. So a plotter first uses up the reserve with its own old segments.
With 16 origins in each shard, **124 honest cells missed their six ticks** in 10 s, and with the plotter alone none. Those are `included-rows` and `no-included-rows` in the rig, where the blocks never come. We have not run it on processes.

Unlike an expired segment, an included one can't be told by itself from one that is owed. The cure is for a starting builder to settle by notices, as a relay does, before it has the batches. It would need them faster than peers now allow. It was [mended another way](bugs/bug-78-replayed-rows.md).

### Witnesses

Builders with no feed were left out of the total of which a third must witness. So 13 hostile builders of 40 could do it alone as soon as *two* honest ones had no feed, and not only when none had one.
It now takes 14, or as many as the fed builders could reach without 13 of them. A unit test failed with 14 to 25 honest builders fed, and passes.
With 13 or fewer, hostile builders can still end the wait. To ask for more would let them prolong it for ever in a network of few relays.

### The empty set

A relay judges its inputs by what it holds, so if they all prove the empty set it never finds them behind. The attack `empty-set` does that from all the peers of one relay of 120, in the simulator.

| beside the attack | in one mesh | in two shards |
| --- | --- | --- |
| that relay is busy | passes | passes |
| it is wiped and killed, and so is a builder | passes | passes |
| an overload | **125.2% of the rating is accepted** | passes |
| an overload, and 100 items/s more at that relay | [**142.4%**](../scenarios/regressions/a-blind-relay-in-an-overload.toml) | passes |

Both failures pass if the same peers censor only a few origins. In shards a relay has its terms from its builders. In one mesh it works them out from what it hears, and takes silence for spare credit. It now [heeds builders there too](bugs/bug-40-a-blind-relay.md).

### Proposers in a row

This [has been mended since](bugs/bug-22-turns-in-a-row.md). Turns went by the hashes of keys, so hostile builders can choose theirs to be in a row. [In the simulator](../scenarios/regressions/proposers-in-a-row.toml), with 13 of 40, the chain stood for longer than the audit's 66 s, and 1,262 of 2,632 items expired. They lived 30 to 60 s.

The real engine is worse, in two ways. Each round is 1.5 s longer than the last, and not 1. And the next height begins one turn after the last one *began*, so it meets all of the row again but one.
We sorted 22 builders' keys by hand, and killed seven in a row, on real processes. **Blocks came after 53, 41, 32, 23 and 16 s,** where the interval was 4, and 63 of 861 items expired.
By the same sums, thirteen would cost 150 s at first, and 13 minutes for thirteen blocks in every forty. Dead builders whose turns happen to be in a row do the same.

Rounds that grow more slowly would cut that, and leave slow honest builders less time. Turns that nobody can choose would cure it, and CometBFT has none.
