# The time to `final`

## The problem

Builders had an item after 0.5 s, and its wallet heard `final` after 4.1 s, with 500 ms blocks. [At full size](where-the-time-goes.md#the-time-to-final), with 1 s blocks, it took 6.5 s, and 80 items missed their two blocks.
Nearly all of that was timers. `final` had to keep its meaning: witnessed, dealt, and on the relay's disk.

## Each stage beside its floor

Medians in ms, on real processes with the `rated` prover and round trips of 20 to 200 ms. The floors are counted, and not measured: a hop takes 55 ms, or 70 to reach two thirds of the builders, and a sync 2.

| stage | floor | before | now | how the floor is counted |
| --- | --- | --- | --- | --- |
| **`final-local.toml`:** 7 builders, 500 ms blocks, one machine | | | | |
| sent, to covered at half of the builders | 390 | 480 | 459 | half a tick, two hops, two folds |
| to its batch's date | 270 | 1,210 | 277 | half an interval, and two folds |
| to decided | 215 | 243 | 229 | three hops to a quorum, and two syncs |
| to witnessed at a builder | 285 | 1,368 | 302 | a round trip for the deal; a hop each for the notice, the pledge and passing that on; two syncs |
| to the wallet | 130 | 770 | 134 | a hop to a quorum, one to the relay, and a sync |
| **all: p50; p99** | **1,290** | **4,091; 4,779** | **1,439; 1,874** | |
| **`sharded-1s.toml`:** 4,000 relays, 40 builders, 1 s blocks | | | | |
| sent, to covered at half of the builders | 475 | 674 | 617 | [as for the wait](where-the-time-goes.md#the-least-time-for-each-phase) |
| to its batch's date | 610 | 2,698 | 735 | half an interval, and 80 exports folded on six cores |
| to decided | 250 | 402 | 335 | as above, and 20,000 items to vet |
| to witnessed at a builder | 330 | 1,609 | 473 | as above, and half of 10 MB of notices on the builder's line |
| to the wallet | 130 | 1,118 | 203 | |
| **all: p50; p99** | **1,795** | **6,547; 8,494** | **2,375; 4,646** | |

On one machine, ef564bb5 and the result ran three times each, in turn. The three medians were 1,464, 1,439 and 1,410, and all three runs passed. The median moves by 50 ms with the phase of the blocks against the exports.
At full size each ran once, on 160 rented machines. The later run was void, with 66 short machines, and **missed the aim of 2 and 3 s.** No item missed its two blocks. Its p99 is in the wait for a batch (3.1 s), and one builder there was starved; we did not trace those items.
The later runs have other changes of the same days too, such as sending a block once. By themselves, in runs of 15 s on one machine, three of each in turn:

| change | p50 before | p50 after |
| --- | --- | --- |
| news at once, and the standing pull | 4,089 to 4,133, in the longer runs | 2,115 to 2,413 |
| an exported segment is ripe | 2,115 to 2,413 | 1,465 to 1,514 |
| the nearer half is dealt first, and sooner | 1,443 to 1,522 | 1,400 to 1,459; the stage itself went from 318 to 309 |

## News at once

| option | |
| --- | --- |
| Announce a height at once, and let the relay pull. | A round trip more than needed: 110 ms. |
| Push the notice. | A relay with two builders gets 105 KB twice. And a link reads what nobody asked for at a limited rate, which short blocks would pass. |
| **A pull that stands.** | Kept. The relay chooses one builder, the answer is free of the link's quota, and each pull still gets one answer, in order. |
| Pass each builder's word to the feeds as it comes. | Each of 4,000 relays would be woken about eight times for a block. A builder now waits for a quorum's word, and the rest rides in the next Beat. |
| Flood heights in the mesh at once. | Not needed while builders are honest. The mesh still carries notices, by Beats. |

A pledge that came before its notice used to wait for its maker's next pledge. That was rare with ticks between the hops, and is now usual, so it is counted when the notice comes.
At full size the News cost a builder's loop 0.02 core, of 0.22.

**What broke.** A standing pull can be answered after a one-way cut has begun. The relay took that notice for a sign that the builders were in reach, and refused short lives: `seed-1034-between-two-links`.
It now takes no notice for a sign while no peer hears it. A builder on its own side of the cut can still mislead it, which is [bug 962](bugs/bug-962-a-cut-passes-for-a-lag.md). Over seeds 1030 to 1041 of that scenario, three then fail, where one did (simulated).

**Two simulated scenarios failed with their own seeds after the News.**

- In `short-lives-come-while-builders-lag`, short lives expire on thin lines. Of seeds 1 to 20, nine failed before with 22 items, and then twelve with 31. A relay forgot its signs of [a lag](bugs/bug-960-short-lives-are-taken-while-builders-lag.md) whenever a block took its oldest segment, and notices now come sooner.
  It now keeps a sign while any segment from before that sign waits. Two seeds then fail, with 3 items, and seed 1 was one of them until [a lag showed sooner](bugs/bug-960-short-lives-are-taken-while-builders-lag.md). To hold back notices while a builder's Beats were queued changed no run.
- In `short-lives-amid-a-backlog`, 30% of the requests end `unconfirmed`, where 22% did and 25% are excused. Over seeds 1 to 8 that share was 16 to 31% before, and is 11 to 30%. Three of the eight pass 25% either way, so this was chance. [A smaller first window](full-lines.md#the-first-window) mends the cause.

**Under faults,** on real processes, `tidewater forks` passed on four seeds, on three with `--relays` and on three with `--hostile`. Of fourteen disk scripts of the outside check, thirteen broke only what their marks allow, though the cores were too busy for a verdict on lateness in most.
`one-witness-wiped` had 342 stories that ended late, for a cap of 300, while the checker stalled for 109 s. Alone on the cores it had 194.

## Which segments are ripe

**Why items missed their blocks.** A proposal folded 32 inputs at most, and 40 builders make 80 exports in a second. So most of a ripe row waited until the builder's own aggregate had it, or until it was six ticks old.
We found that by reading and by counting inputs in the simulator. A proposer now folds its inputs in six parts at once: 95 inputs in 120 to 150 ms (simulated), and 211 ms on the rented machines.

| rule | |
| --- | --- |
| A row is ripe after one tick. | A row is a tick wide, so its first segments wait a tick too long, and its last may not have left their builders. |
| Any live segment. | The proposer's own feeds' segments are at no voter yet. |
| **Any segment that has been in an export.** | Kept. An export goes to all builders at once, so it is ahead of the proposal. |

A hostile builder can export to the next proposer alone, and cost a round. It could already do that with old rows, and after one such proposal only rows of three ticks are taken, as before. Fifty `traitors` searches and a hundred `harsh` ones found nothing new.
**A network with one shard has no exports, and still waits three ticks.**

## The deal

A deal waits for half of the group, and for every piece to have left. In the order of the seats, over a fifth of the interval, that took 240 ms at full size. It now takes 171, and its floor is the round trip of 110.

| not built | why |
| --- | --- |
| Deal at the vote, before the block is decided. | The pieces hold the commit. A second, small deal for it needs the same round trip, and doubles the relays' syncs. |
| End the deal while the second half of the pieces have yet to leave. | If the builders then died, a final batch would have no piece to spare. |
| Keep the pieces' buffers. | With 10 s blocks that is 120 MB less garbage, and 120 MB less room for garbage. By arithmetic the collector then runs a tenth more often. |
| Cut from memory, and don't read the file back. | 60 MB of about 1,850 in each 10 s, and the encoding costs more than the read. |
| Let a starved builder skip its deals. | Dealing is about a sixtieth of a builder's CPU, and its relays would get the skipped pieces later, in a burst. |

## What a block costs a relay

From one relay's profile at full size, a block costs 7.5 ms of CPU: 3 for four files with ten syncs, 1.4 for 27 signatures, and the rest on its loop and links. It brings 105 KB of notice, of which 89 are signatures, and 130 KB of pieces.
**Neither cost was cut.**

Once the roster had changed, each check of a commit also expanded all 40 keys again, and one key takes three times as long as one signature. The keys are now kept.

| left to try | what stands against it |
| --- | --- |
| A relay takes some notices with no commit, and ties them by hashes to a later one. | A relay can't pledge such a notice, since it could not show it to a builder that has lost its disk. So 55% of the relays need every commit, and all do with a third dead. The others' items would be final a block later, and they could serve no peer that notice. |
| Sync the witnessed height every few seconds. | It saves 1 ms and three syncs. But a relay that restarts would take a fork of the batches that it has just called final for a reorg, and raise no alarm. |
| Overwrite the tip in place, with one sync. | A damaged tip would pass for a torn one, and a pledge would be forgotten unseen. |

## Why 191 relays passed 1.9 MB/s

We first blamed the notices. But the relays' own counters show each notice and each piece once. With four inputs a relay takes at most about 1.72 MB/s, and each further input brings 0.26. The examples were at 1.91 to 1.97, and the worst at 2.25: five inputs, and six.
A relay kept up to two inputs that it had judged behind, beside the standbys that replaced them. When the load ended, 904 links were `poor` with 1 s blocks, and 189 with longer ones.

An input is judged by the live cells of rows 5 to 8 ticks old. Short blocks leave only the youngest of those rows, which is still crossing the mesh, so honest peers failed. Peers on crowded machines fail at any interval, and rightly.

| simulated: 500 relays on 21 shared machines, 20 s, one run each | worst MB/s, 1 s blocks | 10 s blocks | links ever judged behind, 1 s blocks |
| --- | --- | --- | --- |
| before | 1.59 | 1.69 | 689 |
| **what a peer proved before a block took it counts** | 1.42 | | 187 |
| and an input that is behind is dropped, and tried again for 4 ticks in 20 ([patch](results/benched-inputs.patch)) | 1.44 | 1.66 | |
| **and instead such inputs have a ration of proofs** | 1.42 | 1.62 | |

The trials lost because most spells are shorter than a trial. The ration is at most 0.13 MB/s. Its cost is that a dropped peer comes back after 12 ticks, and takes a good input's place for four. Peers that ask for vouchers, or are stranded, are outside the ration.
