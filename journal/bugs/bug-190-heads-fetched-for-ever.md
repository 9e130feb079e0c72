# Bug 190: a relay that had been away for long fetched the same heads for ever

**Found by** a tester of the witnesses, by reading. It came with the fix of [bug 141](bug-141-a-relay-pledges-both-branches.md).

**How it showed.** With 45% of the relays away the chain goes on unwitnessed. When they return, each fetches the heads from its tip down to its pledge.
If that took longer than notices are kept, it began again as soon as it had ended. The relay never pledged, and nothing was final again. By calculation that took an outage of 18,000 blocks, ten hours at the defaults.

**Cause.** The heads were tied to the notice that was the tip when the relay began. Once that was gone, nothing linked them to the present tip.

**Fix.** In each tick the relay ties them to its present tip, if its notices lead there by hashes from the last. If that one has been replaced, it begins again.

**Test.** `TestARelayKeepsTheHeadsThatTookLongerToFetchThanNoticesAreKept` fails without it. Its builder gives few heads at a time, which stands for a long outage. In the tester's own case, 22,000 blocks in virtual time, nothing was witnessed in 1,500 more, and now batches are after 162.
No outage of that length was played on real processes.

**Cost.** None. The heads still take their time: by calculation, a second for each 140 blocks that were not witnessed.

**Attacked** by a tester who did not write it. A gap that takes longer to fetch than notices are kept has been played only in simulation, since the two real runs of 9,000 blocks were spoiled by bug 193. With blocks 50 ms apart and this fix alone, relays that returned after 1,500 blocks made nothing final in 100 s, where 17 s had done before heads were fetched; with the fix of bug 193 too it took 12 s (one run each). By reading, a relay whose new notices keep having holes must still begin its way down again each time.

## Holes in the new notices

That reading was right. If a hole opened above the heads while they came, the relay threw them all away, and began again from its tip. One that missed every fourth notice never pledged.

**Fix.** It keeps both ends of the way that it has finished. The next way ends where a head names the top of that one, by its hash. So each is only as long as the chain grew during the last.

**Test.** `TestARelayWhoseNoticesKeepHavingHolesKeepsTheHeadsThatItHasFetched` fails without it. It was not played on real processes.
A relay still needs one round trip to a builder, and the tick after it, in which no new hole opens.
