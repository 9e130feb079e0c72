# Bug 100: the chain waits while 45% of the relays are away (open)

**Found by** whoever fixed bug 1, as its cost.

**How it shows.** While 45% of the relays or more are away, no new batch is served, and builders that start do not vote, though every builder is up. `TestABatchIsWitnessedThoughMostRelaysAreAway` shows it, and so does `conformance/run stale-relay-first`, with a halt of 24 s.

**Cause.** It is the price of [bug 1](bug-01-witnesses.md)'s fix, and no design avoids it. Say that builders serve a batch once `w` of `n` relays have saved it, and that builders who have all restarted go on once they have heard from `s`.
If `w + s ≤ n + n/10`, there are two such sets that share only hostile relays. Let the first save a batch, cut it off, and put the builders back on older disks. They and the second set now see just what they would if the batch had never been made, so they make another, and clients have been served both.

So `w + s` is over `1.1 n`, and one of them is over `0.55 n`. Whichever we lower, the other wait grows: to serve with half of the relays away, a restart would have to hear from over 60%, and the 57% that are left when a third are dead and a tenth silent would halt the chain.

**Why a starting builder doesn't vote meanwhile,** though nothing would be served. Its votes could make a rival of a witnessed batch, and be second signatures, and the relays that took that rival could never witness the true chain's next.
It does vote as soon as the chain goes on without it, so only a third of the builders starting together wait.

Both waits end by themselves, and the status names the relays that are missing. Relays that are gone for good [can be removed](../../docs/operations.md#most-relays-are-gone).

**Attacked** on paper, by someone who did not write it, who could not refute it. It assumes that no builder can tell an old disk from its latest, so a counter that no snapshot takes back would get round it, on machines that have one. `stale-relay-first`, once, on busy cores, stood for 26 s and went on by itself.

**Left to try.** Nothing, on machines whose disks can go back unnoticed: any smaller quorum lets two batches be served at one height. A counter in hardware would spare a builder the survey only while its disk is the latest,
and one that is wiped must still ask the relays. So the wait would stay for serving, or grow for that builder.

The argument was checked again, and stands. But only a starting builder's status named the missing relays: one that ran said nothing while no batch became final.
After 24 ticks `chain.not_final` now names them, and the remedy. `TestABuilderNamesTheRelaysThatAreAwayUntilTheyAreBack` shows it.
