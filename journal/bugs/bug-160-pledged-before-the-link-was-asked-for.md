# Bug 160: a relay pledged a rival before it had asked for the link

**Found by** a tester of the fix of bug 141.

**How it showed.** As in [bug 141](bug-141-a-relay-pledges-both-branches.md), a relay that had witnessed batch 5 met its rival, which had run for 90 s. Every message took 400 ms longer. All its peers had the notice that shows the parting.
It pledged the rival with no alarm, and two batches were served as final at height 5 at once: two runs of two. With no delay it refused.

**Cause.** Notices are pulled from the top down, so that one is asked for last. The 20 ticks for which a relay seeks it ran meanwhile.

**Fix.** They start again whenever the hashes lead one notice further down. Each height can do that once, and only those of the last 130 s are pulled, so the wait ends.

**Test.** `TestARelayThatIsStillPullingItsWayDownDoesNotTakeTheLinkForLost` fails without it. In the first case the relay now refuses and raises the alarm: two runs of two.

**Cost.** Where a gap can't be filled, and the chain needs that relay, its pledge comes later by the time that the pulls take. A peer that alone has those notices can draw each out for 20 ticks.
A link that becomes too old before the relay gets down to it is now shown by its head: see bug 141.

**Attacked** by a tester who did not write it. On real processes, with 400 ms more on every message, the relay refused the rival (one run); and one that was away for 145 s and needed for the quorum had a batch final 2.2 and 4.1 s after its start. But a cut of 14 s while it pulls its way down has it pledge the rival: two batches were final at one height in two runs of two (bug 141).
