# Full size with the frozen protocol

## The questions

[The last runs](faults-at-full-size.md) left four things that one machine can't show, since each needs 40 builders and 4,000 relays. They go to 160 machines of 8 cores, as they come:

1. Among hostile relays the p99 was 4.19 ticks, and an older commit had 3.23. At which hop are the late pairs?
2. Why did 23 relays take in over 1.9 MB/s in a healthy run, and where does its p99 lose the last quarter of a tick?
3. With 1 s blocks, does a run keep the five promises, with no item past its two blocks?
4. After the cures, on the last commit that changes the system: what does each scenario give, and does every relay return within 10 s? What does the large load give with 4,000 relays?

## The runs

Real processes, once each. **None passes, and no set had a control.** Late pairs and answers are those that were judged, and then those at short machines.
[The manual](../docs/performance.md#full-size-on-real-machines) has sets I and J, which it calls A and B. Set H was for tracing, before the last changes.

| set, commit: stolen from the median and the 90th machine of relays | run | p99: judged; nothing apart | late pairs | late answers | relays over their bytes: in; out |
| --- | --- | --- | --- | --- | --- |
| H, 77616a8: 11%, 34% | [healthy](results/sharded-10s-8.json) | 2.58; 2.82 | 0; 43 | 565; 582 | 59; 10 |
| | [1 s blocks](results/sharded-1s-4.json) | 3.17; 3.75 | 356; 6,035 | 7,354; 8,770 | 19; 0 |
| | [hostile](results/sharded-hostile-fast-6.json) | 4.60; 4.89 | 16,039; 54,462 | 0; 21 | |
| I, 8bbc3ab: 4%, 14% | healthy | 2.35; 2.55 | 0; 78 | 558; 94 | 0; 0 |
| | 1 s blocks | 2.39; 2.67 | 0; 0 | 29; 14 | 0; 0 |
| J, 8bbc3ab: 3%, 24% | healthy | 1.81; 1.92 | 0; 0 | 0; 0 | 0; 0 |
| | 1 s blocks | 1.84; 1.97 | 0; 0 | 0; 3 | 0; 0 |

With 1 s blocks on set H, six items also missed their two blocks.

## The answers

1. **Hostile relays:** builders' bequests of equivocators' segments take their exports' turns. [Pacing them](bequests-in-turns.md) cured most of that in the simulator, but made bug 520 worse, so it did not land. Set I was worse than set H: 5.09 for 4.60.
2. **Bytes:** two blocks' pieces fall in one window, beside spare inputs. With [a budget](a-budget-for-bytes.md), no relay passed a bound in four healthy runs; the worst took 1.86 MB/s of 1.9.
   **The p99** was met on one set, for the first time. The same binary missed it by half a tick on another, whose median machine was no worse.
   There a builder on a machine that lost 57% of its time made 23% of the slow pairs, and wallets' uploads made a sixth. On set J, three tenths were relays' folds that had no core. The traces: [I](results/sharded-10s-9-trace.txt) and [J](results/sharded-10s-10-trace.txt).
3. **1 s blocks** kept the five promises on set J, with no item past its two blocks, in a void run. On set I they broke promise 5.
4. **Returns** took at most 6.3 s, where [the longer wait for a turn](a-gentle-return.md) had made it 10.9. That run broke nothing. Its report counts 32,415 late answers apart, but that count includes submissions to relays that had been killed.
   **Hostile builders** [halted the chain for 52 s](a-halt-among-hostile-builders.md).
   **The large load collapses with 4,000 relays on 1,280 cores,** where 1,000 relays had kept four promises. Builders' loops were 87% busy, and relays' machines 86%. Slow pairs lost most time in the mesh, since their direct way had failed ([the trace](results/large-100k-3-trace.txt)).
   The first batch took 46 s to be witnessed. 595 `logged` and 308 `unconfirmed` items expired at relays that stayed up, with lives of 25 to 60 s. Those that the audit lists reached some builders after 13 s, and others never; we did not check them all.
   One builder was not ready at the start, which the audit counts as a failure of the lab. We tried no rate between 50,000 and 100,000.

## Why the best run is void

Set J's healthy run met the fourth target's four aims for "nothing apart". But 18% of its pairs were at short machines, and a run escapes being void only if *every* check passes with no excuse for those.
Some check did not. The audit keeps that second judgement only when it passes, and we did not keep the records. Our guess is the time to `logged` or `replicated` at the short machines' own relays, or their refusals. **The report should name it.**

## What is left, in order

- A robbed builder's pairs, and second tries from a robbed machine, decide whether a set passes. [Neither](full-size-passes.md#what-stands-in-the-way) is cured.
- Bequests need to ride in exports, which changes the protocol.
- An honest proposer must not lose its turn to a backlog.
