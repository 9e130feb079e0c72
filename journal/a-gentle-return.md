# A gentle return

**The problem.** In `sharded-faults.toml` a third of the relays and four builders come back at once. On 160 real machines at b91f0f04, the deaths made nothing late.
The return took the seconds' p99 from 1.7 ticks to 4.0, and for ten seconds it stayed over 2.3. It made 55 judged pairs late, and 12,105 more were late at short machines. That run was void.

## What a return costs

| where | what | how we know |
| --- | --- | --- |
| a relay, before it hears a peer | about 90 ms: libraries' initialization 22, genesis 24, the command line 6, its folder and keys 26 | profiles of 34 real starts with the full genesis |
| a relay, in its next two seconds | 200 to 300 ms, in no one place: its log, handshakes, secrets, the shard's bodies, and fresh pages | real processes |
| its machine | Eleven such at once leave 5% of it idle for a second or two. The judged late pairs at full size that we looked at came from one machine, which was 94% busy. | 9 and 160 real machines |
| every builder's loop | The relays ask the fates of their old items, and each question searched every table of the pool's index. That was 14% of the loops' time in the whole run, and 37% in the worst seconds. | profiles at full size; then the measured simulator |
| a returning builder's loop | about 25 µs for each old segment. A backlog comes youngest first, so nearly all of it waits for its links, and each tick went through all that waited. | the measured simulator |
| that builder's feeds | They came back within two seconds, into that loop. Their items were the worst pairs once the rest was cured. | the same |

## What was done, and what each gains

*The measured simulator* is `--simulate --target fast --machines 160 --cores 8 --slowness 1.2 --measured 1`, at full size, with a shorter absence. It is harsher than real machines, since 4,040 nodes share one cache.
It can't be replayed, and each figure is one run on a machine that had other work. It charges nothing for a process's start.

**1. Less work on builders' loops.** A filter passes over the index's tables: a search of 600 takes 6.3 to 7.4 µs, where it took 127 to 138 with buckets alone (three alternating runs).
The courier looks again only at waiting segments whose wait may have ended, and a canvass notes whom it has asked in a bitmap. We raced the three together; by the profiles, the filter is nearly all of the gain.

| measured, 26 s of load | p99 | judged pairs late | `unconfirmed` | the longest return |
| --- | --- | --- | --- | --- |
| before | 7.18 | 339,690 | 20% | 12.6 s |
| after | 2.97 | 0 | 0.2% | 7.6 s |

**2. Relays take turns at a crowded machine** (`node/crowd.go`). A relay that comes back, and whose start has queued for a core for a quarter of the time that it ran, waits for up to 3.5 s, by lot. It refuses clients meanwhile.
That also spreads the handshakes, secrets and questions that builders get. On the machines below, starts queued for 1 to 15 times as long as they ran.

**3. A relay aligns while it catches up.** By itself, in the plain simulator at a quarter of the size, the p99 went from 1.99 to 1.91, and that of the worst 10 s from 2.20 to 2.06.

The question for real machines was whether 2 and 3 keep a machine's other relays on time, with every relay still ready within 10 s. These are 198 relays and 3 builders on 9 machines of 8 cores, in alternating runs. No pair was late in any.

| real processes | the median wait in the return's first second | the worst second's p99: from 1 s before to 3 s after; to 9 s after | the longest return |
| --- | --- | --- | --- |
| without | 1.24; 1.10; 1.22 | 2.73, 2.73; 2.09, 2.09; 2.49, 2.49 | 3.6; 3.9; 3.6 s |
| with | 0.96; 1.04; 1.07 | 1.80, 1.82; 2.14, 2.30; 1.86, 2.79 | 5.8; 5.2; 6.8 s |

Hosts stole much, so four to seven machines were short in each run, and these waits leave those out. With nothing apart, the runs' p99s were 2.27, 2.24 and 2.45 without, and 2.02, 2.04 and 2.58 with.
So the first wave is gone, and the last run was no better on the whole. In the second run without, one builder was not ready when the load began. Returning relays refuse twice as many items.

**4. A builder takes its feeds back only once it has settled** (`builder/homecoming.go`). It uses [the way that feeds leave a slow builder](leaving-a-slow-builder.md), and adds no message.

| measured, 22 s of load, no block, relays' starts spread over 3.5 s | p99: judged; nothing apart | the worst second's p99 | the worst judged pair |
| --- | --- | --- | --- |
| without | 2.38; 2.65 | 3.13 | 4.63 |
| with | 2.16; 2.43 | 2.85 | 4.60 |

An earlier heat with blocks, and with all relays at once, was worse with it: 3.18 and a worst pair of 6.4, against 2.97 and 6.0. There a block fell 2 s after the return, and not 6 s, so that pair of runs says little.
It does show that a block on top of an unspread return can still break six ticks on such machines. [An older trial](results/late-handover.patch) gained nothing, in a simulator that priced a backlog by its table.

**5. A robbed machine has less to spare.** [At full size](faults-at-full-size.md), on machines that lost up to two thirds of their time, eight relays took 10 to 12.3 s to return. So the time that a return needs is now stretched by what the host takes during the wait, and over 35% ends the wait.

**That was not the cause, or not all.** In the next run five relays took 10.0 to 10.9 s, on five machines that were not the most robbed. With no turns the longest return had been 5.4 s.
Our guess is that turns add up, since a relay catches up from inputs that are waiting for theirs. So a turn is now at most half as long: 1.75 s. **That has not run on real machines.**

## Not done

- **Relays that each have a machine take no turns,** so builders meet them all at once. Only change 1 helps there.
- **[Bug 74](bugs/bug-74-relays-start-at-once.md)'s test still fails.** It is of the 90 ms before a relay knows its genesis. We did not build a lower priority for that time: on a full machine it could cost a relay its 10 s.
- **Backlogs on thin or long lines** (bugs 15, 76 and 82) are bound by the line, or by a new link's round trips. They are as they were.
- A returning builder asks both its feeds and the other builders for old segments, so it may get some twice. We did not count those.
- Keeping a relay's secrets on its disk would save it 22 ms, and builders over 2 s of their loops in all.

## Wrong guesses

- **That a start had one large cost to remove.** Nothing in it is over a tenth.
- **That the plain simulator would show the builders' part.** It had a p99 of 2.0 at a builder's return, since its table has no price for a search of the pool.
- **That relays could align early at a launch too.** That moved `a-heal-fills-lines-of-22-mbit` over its bound, by bug 82, and a launch has no items to gain for.
