# Bug 76: items are late as a cut heals under a delay (open)

**How it shows.** When a cut heals while every message takes 400 ms, items take up to 9 ticks, and short-lived ones can expire before they are covered. `scenarios/open/seed-5300571-late-after-a-cut.toml` shows it.

Pauses and restarts under that delay do the same: `seed-3000803-paused-relay-leaves` passes with its own seed, and is late with seven of the seeds 1 to 8.

There a builder that lacks a feed's segments asks for one at each tick, and each want waits for its link's next proof. So a shared patch now brings the next segment of each origin too, if it has room and its builder is not short of time or uplink
(`TestASharedPatchBringsTheSegmentThatWouldBeWantedNext`), which may be sent in vain. With receipts that seed went from 6.20 ticks to 5.70. Of the other eight, three gained about half a tick and one lost as much, and all eight are now late: the slack is still too small.

**Cause.** The cut outlasts the links. A new one and its first bodies take ten crossings: six for TCP, TLS and the hellos, and then a Beat, a Have, a Want and an Export. Dials that cross can add two more.

**No new link over TCP and TLS can always be in time.** The dialler's hello is the fifth crossing, and its answer the sixth. A delay of up to a tick excuses nothing, and takes all 3 s for the six alone.
Even if the dialler's hello carried every body, the five would leave under half a second for the wait before a SYN leaves, which is up to 0.7 s, for the routes themselves, and for a fold.

**Tried: keeping links through the cut,** by hanging up only after 20 s of silence. In the simulator the scenario then passes, at 5.64 ticks, as do `basic` 9009200 and 9004385. `basic` 9600010 goes from 221 late pairs to 10.
We did not keep it. The simulator delivers what a cut has held up at the moment of the heal, and TCP does so at its next retransmission, which has by then backed off by about as long as the cut.
Newer kernels can cap that at 1 s, which is still more than the 0.18 s to spare. So the test would pass and the network would not, and an ordinary heal would be slower than it is with a new dial.

**Left to try.** A transport whose sessions outlive a cut and that retransmits every tick. Or, for a gain short of the promise: keep a silent link with its backoff capped, dial beside it, and take whichever answers first.
That needs a dial that can be called off, and nothing but Beats on a silent link, or the messages held up would empty the peer's buckets. The simulator should then model the backoff.

**Attacked** by someone who did not write it, by reading. The argument had counted six crossings for a hello that takes five, and is corrected above. It rules out this transport, and not every fix.
