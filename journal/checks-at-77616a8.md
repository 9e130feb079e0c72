# Checks from outside at 77616a8

Somebody who wrote none of the system recorded what clients sent and got back while nodes failed under load, and checked the record against the promises.
**No confirmed item was lost, and no answer was wrong.** One new bug makes an answer late: [2030](bugs/bug-2030-unknown-while-old-batches-are-fetched.md).
Everything here ran on real processes, with the `free` prover and 1 s blocks. No node was hostile, and no roster changed.

## What is promised

The numbered rows are in [conformance/PROMISES.md](../conformance/PROMISES.md). The judge had rows 1 to 4, 7 to 11, 13 to 16, 20, 24 to 27, 29, 32 to 36, 42, 43, 56, 65, 66, 72, 75 and 78, and applied those on answers to followers too.
The documents now promise these as well.

| part | promise | how it was judged |
| --- | --- | --- |
| the call that pays | A name is paid at most once, however its payers are killed or doubled. Status 0 means paid. | Each payment had three payers at different times. Half were killed and run again. Items lived 5 to 14 s. |
| signed orders | Any number of payers pay one once, with no shared record, before its deadline. `lapsed` is never paid. | The same. The first item expired within 1 to 12 s. Payers believed relays, builders or a follower. |
| `missed`, and a 404's `searched` | Such an item is never included. `missed` waits for a batch that is dated 30 s after the expiry. | Against the chain, after outages of 135 and 200 s. |
| followers | Final answers are true. One that is behind denies nothing, and passes submissions on. | Up to three in a row, asked all that builders were asked. |
| lists | An account's list has just its items of the heights searched, newest first. The pool and then the list miss nothing. A batch's pages have one order. | Page by page against the batches' files. |
| streams of endings | Each ending is true, and none is skipped without a gap. | A subscriber to 30 accounts at every builder and follower. |
| attestations | Attested evidence is `Final` offline, for its own item only. | `tidewater verify`, with a checkpoint. |
| a gateway that spares its log | `replicated` and `unconfirmed` items outlive a kill or a power cut. | 170 to 200 single items a second at one relay, which no client sent elsewhere. Its metrics showed the sparing. |
| stripes | They rebuild the export, whose proof verifies. A third of the bearers may fail. | Rows 8 to 10, and the new script `exports-in-stripes`. |
| the quiet mesh, and relays with no open port | Every row holds. | They were in the random faults and on the cluster. |
| `halt` | Answers say so in a halt, and not otherwise. | Due from 14 s after the last final batch. `waits_for` was not judged. |
| a crowded start, and the fan-in | Ready within 10 s; at most 1.9 MB/s into a relay in shards. | 24 relays on four cores. Bytes are by their own metrics. |
| hoarded segments | An honest backlog is still included. | Rows 8 to 10, for segments of 1,500 items that one builder alone had for 12 s. Nothing shows whether a proposer took them for hoarded. |

An item counts as lost if three blocks passed it over, from 6 s after its relay or all the builders were well. Items that expired in a halt were truly told so.

**The judge is not blind.** After each run it falsifies the record in up to 18 ways, such as a vanished item, a second payment, a false `never` or a short list, and judges it again. It caught every forgery of every run.

## On one machine

Other work shared the cores, so deadlines were tried harder than they are promised.

| play | what happens | items acknowledged | missed |
| --- | --- | --- | --- |
| one mesh | 6 relays, 4 builders, 2 followers; 240 s of random kills, pauses, cuts, and full, empty and old disks | 52,744 | nothing |
| shards | the same with 8 relays, two shards and the quiet mesh | 53,641 | nothing |
| followers | three in a row are wiped, restored, paused, and cut off with one builder; a halt of 30 s | 47,852 | see below |
| the same, on quieter cores | | 43,077 | nothing |
| readers | 150 lists a second beside 3,000 items a second, as followers are killed, wiped and restored | 456,901 | nothing, in 4.8 million listed items |
| gateway | it is killed alone, behind a cut, with the builders and in a halt, and wiped | 23,027 | nothing |
| stripes | 7 builders at 3,500 large items a second; two die, one is wiped, links are cut | 230,322 | nothing |
| backlog | a gateway is cut off with one builder, and dies as the cut heals | 245,949 | nothing |
| crowd | a sixth of the relays stutter; then half and all restart at once | 8,310 | nothing. Sixty starts waited for their turn, and all were ready in 3.4 s. The most into a relay was 85 proofs in 10 s, and 1.17 MB/s |
| outages | every node stops, and every clock steps ahead, twice | 33,809 | nothing, in 163 payments and 135 answers of `missed` |

The readers and the outages ran on builds of the next few commits.

**The first play of followers** had over a hundred runnable threads on its eight cores. The third follower in the row took 13 s to be ready after the halt.
And as it turned ready after a cut, it gave lists that lacked a batch 5.3 s after that was final, where the judge allows 5 s. Their `searched` ended below that batch, so they were true.

[Bug 2010](bugs/bug-2010-a-backdated-block-includes-a-missed-item.md) takes a hostile proposer, which was not played. Only its fix's rule was checked.

### Again at c1e4142

All those plays but the readers ran once more, as did `exports-in-stripes` (42 proofs) and `stale-relay-first`. Nothing was lost or wrong, and one failed.
**In the outages, 6 of 4,908 stories were still `undecided`** when asked, 103 to 128 s after the second outage. That fits [bug 13](bugs/bug-13-all-clocks-ahead.md), by which `expired` then comes two minutes late.
But the rig had not printed those items' expiries, so it is not traced. One more run, which would have printed them, had no such story.

## Power cuts and wrong clocks

**The question,** which was written before the cluster was started. Does a real power cut, which drops what was not synced, or a machine's real wrong clock, lose a confirmed item or cause a wrong answer?
One machine can show neither: a kill keeps the page cache, and all its processes have one clock. So far a filter on syncs stood in for the first, and a patched standard library for the second.

There was a machine for each of 8 relays, 4 builders and 2 followers, and one for the clients: 29 cores for 20 minutes. Round trips took 30 ms, and disks did 600 operations a second.
Two networks shared the machines, one mesh and one of two quiet shards, each at 450 items a second. In six minutes came:

- 12 power cuts: at the gateway, a builder, all relays, all builders, the followers, and five times at every node. Two fell within partitions, and two were 7 s apart.
- two minutes of wrong clocks, by 1 s to a day either way, at four relays, one builder and both followers. Four of the power cuts fell in that time.
- an empty disk, and later an old one, at a relay, a builder and a follower together.
- the last of those power cuts, in which every clock stepped 200 s ahead.

| run | network | items acknowledged | answers | payments | lost or wrong | late |
| --- | --- | --- | --- | --- | --- | --- |
| 1 | mesh | 216,319 | 48,052 | 296 | 0 | 10 fates; 6 submissions of 101,179 |
| 1 | shards | 216,488 | 47,923 | 297 | 0 | 5 fates |
| 2 | mesh | 202,417 | 47,516 | 278 | 0 | 7 fates |
| 2 | shards | 200,500 | 46,310 | 277 | 0 | 5 fates |

The fates are bug 2030. The six submissions were answered after 2.5 s, all at the gateway within 70 ms, just after a partition began. That is not traced.

**The first run's rig was wrong, and the run failed.** A machine that loses its power closes no connection, so the rig's streams stood silent for some 25 s after three of the cuts.
The judge took that for halts that no answer told of (16,795 misses), and for 33 late items, though the batches' dates show that the chain went on. It also dated those batches' finality late, which made it lenient.
The second run's streams probe their connections each second, and it has the same plan and limits. Its readiness check begins 10.5 s after the launch, as after any start: the first had counted a follower that was not ready after 5 s.

With wrong clocks the wait's p99 was 0.6 to 0.8 s, as with right ones.

## The two plays that had failed

- **`stale-relay-first`** ended as marked in three runs of three. None had an answer of `undecided` for over 12 ticks, where there were 38 to 55.
- **`builders-disks` still fails,** beyond its marks, and none was added. It destroys every copy of every batch, which is beyond the fault model. Twenty stories stayed 503, all of items in the last two batches that were lost.
  And 339 calls for fates had an `unknown` or a 503, from the loss to the run's end. Both are [bug 576](bugs/bug-576-a-second-copy-of-a-lost-item.md). Nothing false was said.

## Stripes at the tap

The outside check passed over the proof of every striped export, and no play made one. The tap now gathers a dealer's stripes from all its links, and rebuilds the export by [the protocol's page](../docs/protocol/links.md) alone, from the last stripes, so that the code is tried.
`exports-in-stripes` fails unless some export is striped. Its first run checked 6 such proofs, and caught a forged one. Its cores were too busy for a verdict on deadlines.
