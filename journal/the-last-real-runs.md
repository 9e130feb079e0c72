# Full size with the frozen protocol

## The questions

[The last runs](faults-at-full-size.md) left four things that one machine can't show, since each needs 40 builders and 4,000 relays. They go to 160 machines of 8 cores, as they come:

1. Among hostile relays the p99 was 4.19 ticks, and an older commit had 3.23. At which hop are the late pairs?
2. Why did 23 relays take in over 1.9 MB/s in a healthy run, and where does its p99 lose the last quarter of a tick?
3. With 1 s blocks, does a run keep the five promises, with no item past its two blocks?
4. After the cures, on the last commit that changes the system: what does each scenario give, and does every relay return within 10 s? What does the large load give with 4,000 relays?
