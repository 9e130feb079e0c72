# Bug 76: items are late as a cut heals under a delay (open)

**Found by** the review at 2efa78f.

**How it shows.** When a cut heals while every message takes 400 ms, items take up to 11 ticks, and short-lived ones can expire before they are covered. `scenarios/open/seed-5300571-late-after-a-cut.toml` shows it.

Vouchers are as late as the items. The audit asks about one item in 20, and since the outbox keeps order it hits one such item there, so that scenario's expected failure listed this too for a while.
The vouchers came in the same millisecond before that change, and the older code shows the same line with seeds 1 and 2.

**That line was the audit's mistake, and the mark is as it was.** The audit owes a story `replicated` only if enough builders had the item three ticks before, since a late item is promise 3's to report.
This item went to two relays. Relay 2's copy was in time. Relay 1, which was asked at 15.59 s, had its copy at a second builder only at 15.24 s. The audit now goes by the asked relay's copy.

A pause that outlasts its links does the same: `late-after-a-pause-under-a-delay`, which is `seed-3000803-paused-relay-leaves` with another seed.

**Mended: items that needed no new link.** In that scenario a builder that has no link to a relay gets its segments by a Have, a Want and a patch, which take 1.4 s under the delay.

- Each want waited for its link's next proof. So a shared patch brings the next segment of each origin too, if it has room and its builder is not short of time or uplink. It may be sent in vain. `TestASharedPatchBringsTheSegmentThatWouldBeWantedNext` shows it.
- The Have waited until its row was 1.25 ticks old, to save bitmaps. With one shard it no longer does, which costs about one more bitmap in each. `TestWithOneShardARowIsAnnouncedAsSoonAsItIsClosed` shows it. Of the seeds 1 to 8, seven were late before that, and five are.

**Cause.** The cut outlasts the links. A new one and its first bodies take ten crossings: six for TCP, TLS and the hellos, and then a Beat, a Have, a Want and an Export. Dials that cross can add two more.

**No new link over TCP and TLS can always be in time.** The dialler's hello is the fifth crossing, and its answer the sixth. A delay of up to a tick excuses nothing, and takes all 3 s for the six alone.
Even if the dialler's hello carried every body, the five would leave under half a second for the wait before a SYN leaves, which is up to 0.7 s, for the routes themselves, and for a fold.

**Tried: keeping links through the cut,** by hanging up only after 20 s of silence. In the simulator the scenario then passes, at 5.64 ticks, as do `basic` 9009200 and 9004385. `basic` 9600010 goes from 221 late pairs to 10.
We did not keep it. The simulator delivers what a cut has held up at the moment of the heal, and TCP does so at its next retransmission, which has by then backed off by about as long as the cut.
Newer kernels can cap that at 1 s, which is still more than the 0.18 s to spare. So the test would pass and the network would not, and an ordinary heal would be slower than it is with a new dial.

**Attacked** by someone who did not write it, by reading. The argument had counted six crossings for a hello that takes five, and is corrected above. It rules out this transport, and not every fix.

**Expiries have no fix of their own.** An item expires here only if its life ends between six ticks after the heal and its coverage. Its relay had to answer before it could know when the cut would end,
and whatever least life it demands, some cut ends just that long before the expiry. To refuse while cut off is no way out, since each side owes its share of the rating. So these expiries go only when the lateness does.

**Left to try.** For cuts, a transport whose sessions outlive one, and that retransmits every tick. For pauses, let the kernel end a link (`TCP_USER_TIMEOUT`) in place of the count of Beats: a paused process's kernel still acknowledges, so nothing backs off.
The lab's cuts would first have to look different from pauses, and the simulator to model the backoff.

## The expiries

**How they show.** In `scenarios/open/short-lives-end-as-a-cut-heals.toml`, 110 of 503 items expire. None does without the cut. Every figure below is simulated.

**Cause.** They are due at 12 s, and are covered from 12.6 s to 14 s. A block is dated 12.64 s, and under the delay the next is dated 16.25 s. The items expire between the two.

**Tried, and failed.**

| trial | expired, with seeds 1, 3 and 5 | otherwise |
| --- | --- | --- |
| none | 110, 107, 111 | Seeds 2, 4 and 6 lose nothing. |
| A relay exports its old segments that expire within 10 s, and waits for no pull. | 0, 51, 111 | A third fewer pairs are late. |
| On a new link, a builder sends another all that is new since the old link, unasked. | 110, 107, 111 | Late pairs fall from 3,109 to 1,998 in `seed-5300571`, and from 693 to 241 after the pause. |
| A relay refuses while it has four unvouched segments. | 57 with seed 1 | It refuses 172 items within the rating. |
| A relay halves its window and refuses short lives while its vouchers are 4 ticks late. | 106 with seed 1 | It refuses 112. |
| Links are kept through 20 s of silence. | 0 with seed 1 | No pair is late, but only since the simulator has no backoff, as above. |

None was kept. The items that expire are the cut's first, which no refusal can reach in time. The two pushes each save a round trip, and leave the scenarios failing.

**The cap of [bug 960](bug-960-short-lives-are-taken-while-builders-lag.md) does not help here.** Made to act in cuts too, it refused 33 to 40 items, and the same 110, 107 and 111 expired.
The first of those is accepted 55 ms into the cut, when its relay has missed no message. A rule that refused that item would refuse it in a healthy network.
