# Bug 183: a relay that keeps restarting never lets go of expired items (open)

**Found by** a tester of the core.

**How it shows.** With no chain, or in a halt, a relay was restarted every 40 s. Its checkpoint grew by 100 KB in each life, where another's levelled off at 330 KB. By arithmetic that is 3 MB a minute at the busiest. Nothing is lost, and one life of 120 s clears it.
`TestARelayThatKeepsRestartingLetsGoOfWhatHasLongExpired` shows it.

**Cause.** No wall clock may take an item off the disk ([bug 9](bug-09-liars-set-a-clock.md)). So where no batch ends its story, it stays for the longest life by the steady clock, which counts afresh at each start.

**Left to try.** Nothing has been built. The checkpoint could say for how long each segment has been kept, as a builder's note does for [its batches](bug-140-pruned-before-it-was-served.md). A mistake there would delete accepted items.
