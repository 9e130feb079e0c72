# Bug 159: a relay's restart made a second batch final at one height

**Found by** a tester of the fix of bug 141.

**How it showed.** As in [bug 141](bug-141-a-relay-pledges-both-branches.md), two relays of three had witnessed batch 5, and refused its rival, with the alarm. When the rival had run for over 130 s, one was restarted, on its own disk.
It pledged the rival, its alarm was gone, and builders served another batch 5 as final: two runs of two. An earlier restart in the same runs did no harm.

**Cause.** The refusal was only in memory. The next life had to find it out again, from a notice that was by then too old to pull.

**Fix.** A relay saves the disputed height in one file with its pledged notice. Its next life goes on refusing until it gets that height's notice with the right parent, or the other branch is witnessed without it.

**Test.** `TestARelayThatStartsAgainStillRefusesARivalWhoseLinkIsTooOldToPull` fails if the tally ignores what was saved. It doesn't reach the file, which only the runs on real processes have tested.
In the first case the rival was then not served in the 140 s after the restart, and the relay raised its alarm again: two runs of two.

**Cost.** One more write when a relay meets a rival, and 37 bytes in `tip/value`. A restart no longer ends such a standstill: operators must choose, as the guide says.

**Attacked** by a tester who did not write it. On real processes the refusal outlived an early and a late restart (one run). It does not if the relay's disk is full from before it meets the rival until its restart: a second batch 5 was then final, in two runs of two (bug 141). And the guide's remedy for the standstill brings the rival back (bug 170).
