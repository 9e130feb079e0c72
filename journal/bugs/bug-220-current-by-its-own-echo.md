# Bug 220: a builder that was behind was vouched for by its own echo

**Found by** a tester of the clients.

**How it showed.** One of two builders had a full disk, and rightly said 503. Then the other restarted. The first now gave an old `latest` and short lists, and called final items `covered`:
for 1 to 2 s, or for as long as half of the relays were paused. It showed with the rollup, and with two or three stock builders.

**Cause.** A builder is current if all the others name nothing higher as witnessed ([bug 43](bug-43-stale-builder.md)). That takes each Beat to cover its builder's earlier lives too.
But one that had restarted took the laggard's own height as witnessed, and stopped saying that it was surveying as soon as it had any.

**Fix.** It says so until it has surveyed the relays, and takes as witnessed both the tip that it had then and the height on its disk. No earlier life can have served more.

**Tests.** `TestABuilderThatIsBehindIsNotCurrentByItsOwnEcho` fails without the fix, on the builder's own disk, an old one and an empty one. On real processes the tester's four cases gave no wrong answer, in one run each.

**Cost.** No format has changed. A builder that restarts speaks for the others only after its survey. Where they need its word, they say 503 until then, and so for as long as 45% of the relays are away.

With two builders, when one restarts the other says 503 for 1.5 to 2.1 s, where it was 0.3 to 0.5.

**The first fix left a case.** A builder that knew of no witnessed batch still said so once it had surveyed, as at a launch. So one that was stuck since before the first batch denied final batches when the other lost its disk, for 1 to 3 s, in 2 runs of 2.
A tester showed that, and the cure: a survey that found a batch is no launch. The case then gave no wrong answer in 2 runs, and a launch took as long. `TestABuilderThatMissedTheFirstBatchGoesByNoneThatHasForgottenServingIt` fails without it.

**Attacked** by a tester who did not write it. On real processes the four first cases, and four more with the restarted builder on an empty or old disk, gave no wrong answer, in one run each; two 90 s runs of random faults with two builders showed no old `latest` or short list. With two builders, one said 503 until about 2 s after the other's restart, and about 0.5 s before the fix. The case of a builder that is stuck since before the first batch did show, in 2 runs of 2, and in neither of 2 with a build that also asks that its survey ended at no batch.

**Attacked** by a tester who did not write it. The case of a builder that is stuck since before the first batch gave no wrong answer on real processes, with all relays up and with two paused, in one run each. At a launch two or four builders said 503 for about 3.2 s, and for under 5 s after restarts and a wipe, in one run each.
