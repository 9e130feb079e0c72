# Bug 420: a builder that returns with a third of the relays is late

**Found** by [all of `sharded-faults`](../../docs/results/simulated-sharded-faults-fast-1.json), with `--simulate --target fast --machines 160 --cores 8`. A quarter of it passes on real machines.

Four builders and 1,333 relays start at 37 s. Builder 23 says that it is ready 1.2 s later, and then gets new items up to 6 s after the others do. Of the pairs that the details list as late, 99% are there.
In all 6,941 are late, and 71 are never covered. The p99 is 1.8 ticks while the nodes are away, and over 3 for 6 s after their return.

**Not traced.** Some builder's loop was busy 99% of the time. We have not ruled out [deputies or the held tick](../short-critical-path.md).

**Left to try.** A builder should not be ready while its loop is behind with the exports.

**[One run on real machines](../full-size-third-time.md)** had 1 late pair and none uncovered. Its p99 also rose at the return, to 3.9 ticks.
